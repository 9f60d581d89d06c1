//! The settings of PostgreSQL that the proxy accepts although it does not implement them.

/// A session of PostgreSQL 18 can change these. They tune its planner, memory, storage, logs, locks
/// and sockets, or concern types and statements that do not exist here, so none changes a result.
const INERT_SETTINGS: &str = "\
    application_name backend_flush_after bytea_output check_function_bodies \
    client_connection_check_interval client_min_messages commit_delay commit_siblings \
    compute_query_id constraint_exclusion cpu_index_tuple_cost cpu_operator_cost cpu_tuple_cost \
    createrole_self_grant cursor_tuple_fraction deadlock_timeout debug_parallel_query \
    debug_pretty_print debug_print_parse debug_print_plan debug_print_rewritten \
    default_statistics_target default_tablespace default_text_search_config \
    default_toast_compression default_transaction_deferrable default_with_oids \
    effective_cache_size effective_io_concurrency enable_async_append enable_bitmapscan \
    enable_distinct_reordering enable_gathermerge enable_group_by_reordering enable_hashagg \
    enable_hashjoin enable_incremental_sort enable_indexonlyscan enable_indexscan enable_material \
    enable_memoize enable_mergejoin enable_nestloop enable_parallel_append enable_parallel_hash \
    enable_partition_pruning enable_partitionwise_aggregate enable_partitionwise_join \
    enable_presorted_aggregate enable_self_join_elimination enable_seqscan enable_sort \
    enable_tidscan escape_string_warning from_collapse_limit geqo geqo_effort geqo_generations \
    geqo_pool_size geqo_seed geqo_selection_bias geqo_threshold gin_fuzzy_search_limit \
    gin_pending_list_limit hash_mem_multiplier icu_validation_level \
    idle_in_transaction_session_timeout idle_session_timeout io_combine_limit jit jit_above_cost \
    jit_inline_above_cost jit_optimize_above_cost join_collapse_limit lc_messages lc_monetary \
    lc_numeric lc_time lock_timeout log_duration log_error_verbosity log_lock_waits \
    log_min_duration_statement log_min_error_statement log_min_messages log_parameter_max_length \
    log_parameter_max_length_on_error log_statement log_temp_files logical_decoding_work_mem \
    maintenance_io_concurrency maintenance_work_mem max_parallel_maintenance_workers \
    max_parallel_workers max_parallel_workers_per_gather max_stack_depth \
    min_parallel_index_scan_size min_parallel_table_scan_size parallel_leader_participation \
    parallel_setup_cost parallel_tuple_cost password_encryption plan_cache_mode random_page_cost \
    recursive_worktable_factor row_security seq_page_cost session_replication_role \
    ssl_renegotiation_limit stats_fetch_consistency synchronize_seqscans synchronous_commit \
    tcp_keepalives_count tcp_keepalives_idle tcp_keepalives_interval tcp_user_timeout temp_buffers \
    temp_file_limit temp_tablespaces track_activities track_counts track_functions track_io_timing \
    transaction_deferrable transaction_timeout work_mem xmlbinary xmloption";

/// Returns whether no value of the setting `name`, which is in lower case, can change a result. As in
/// PostgreSQL, a name with a dot belongs to an application or an extension.
pub(crate) fn is_inert_setting(name: &str) -> bool {
    name.contains('.') || INERT_SETTINGS.split(' ').any(|inert| inert == name)
}
