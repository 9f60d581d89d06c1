import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Prints what the JDBC driver reports at the URL in the first argument: the keys of the table in the
 * second argument, or else everything about the table `shipments`.
 */
public class JdbcMetadata {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            DatabaseMetaData metadata = connection.getMetaData();
            if (arguments.length > 1) {
                printKeys(metadata, arguments[1]);
                System.out.println(metadata.getSQLKeywords());
                return;
            }
            printRows("schema", metadata.getSchemas(), "TABLE_SCHEM");
            printRows("catalog", metadata.getCatalogs(), "TABLE_CAT");
            printRows("table", metadata.getTables(null, "public", "shipments", null), "TABLE_NAME", "TABLE_TYPE");
            printRows("column", metadata.getColumns(null, "public", "shipments", "%"),
                "ORDINAL_POSITION", "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE");
            printKeys(metadata, "shipments");
            PreparedStatement statement = connection.prepareStatement(
                "SELECT count(*), sum(cost) FROM shipments WHERE port = ?");
            statement.setString(1, "SGSIN");
            printRows("result", statement.executeQuery(), "count", "sum");
            ResultSet interval = connection.createStatement().executeQuery("SELECT interval '2 days'");
            interval.next();
            System.out.println(interval.getObject(1).getClass().getSimpleName() + " " + interval.getMetaData().getColumnType(1));
        }
    }

    static void printKeys(DatabaseMetaData metadata, String table) throws SQLException {
        printRows("imported key", metadata.getImportedKeys(null, "public", table));
        printRows("exported key", metadata.getExportedKeys(null, "public", table));
        printRows("key", metadata.getPrimaryKeys(null, "public", table), "PK_NAME", "KEY_SEQ", "COLUMN_NAME");
        printRows("index", metadata.getIndexInfo(null, "public", table, false, true),
            "INDEX_NAME", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC");
        printRows("row identifier", metadata.getBestRowIdentifier(null, "public", table, 0, true), "COLUMN_NAME");
    }

    static void printRows(String label, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            StringBuilder line = new StringBuilder(label);
            for (String column : columns) {
                line.append(' ').append(rows.getString(column));
            }
            System.out.println(line);
        }
    }
}
