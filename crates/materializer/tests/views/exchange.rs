//! Another holder's commitments and the views of blocks give the bytes that the rows do.

use tallyhouse_commit::RowRun;
use tallyhouse_field::{Field, Scalar};
use tallyhouse_materializer::ViewCommitments;
use tallyhouse_primitives::{IntSlice, Level, codec};
use tallyhouse_storage::StorageError;

use crate::fixture::{Fixture, KEY};

/// Adds 1 to the first row of the first block part, in both commitments that contain it.
fn change_first_row(mut claims: ViewCommitments, block_index: usize) -> ViewCommitments {
    let (level, values) = (Level::Page, IntSlice::U8(&[1]));
    claims.pages[0] += KEY.commit_runs(&[RowRun {
        level,
        offset: 0,
        values,
    }])[0];
    let (difference, _) = KEY.commit_unit(Level::Block, values, Scalar::ZERO);
    let block = &mut claims.parts[block_index];
    *block = (difference.decompress().unwrap() * Scalar::ONE + block.decompress().unwrap()).into();
    claims
}

#[test]
fn shortcuts_give_the_same_view_and_wrong_commitments_are_refused() {
    let fixture = Fixture::new(true);
    let mut block_view_count = 0;
    for (view, units) in &fixture.views {
        let expected = units[0].as_ref().unwrap();
        let claims = expected.list_commitments();
        let actual = fixture.check_view(view, claims.clone()).unwrap();
        assert!(codec::encode(&actual) == codec::encode(expected));

        assert!(codec::encode(&fixture.merge_view(view)) == codec::encode(expected));

        let mut changes: Vec<fn(&mut ViewCommitments)> = vec![
            |claims| claims.parts.rotate_left(1),
            |claims| claims.parts[0].0[47] ^= 1,
            // The negated point.
            |claims| claims.parts.last_mut().unwrap().0[0] ^= 0x20,
            |claims| claims.parts.truncate(1),
            |claims| claims.pages.push(Default::default()),
        ];
        if !claims.pages.is_empty() {
            changes.push(|claims| claims.pages.reverse());
            let mut levels = expected.tree.parts().iter().map(|part| part.level);
            let block_index = levels.position(|level| level == Level::Block).unwrap();
            let result = fixture.check_view(view, change_first_row(claims.clone(), block_index));
            assert!(matches!(result, Err(StorageError::WrongCommitments)));
            block_view_count += 1;
        }
        for change in changes.iter().filter(|_| !claims.parts.is_empty()) {
            let mut changed = claims.clone();
            change(&mut changed);
            let result = fixture.check_view(view, changed);
            assert!(matches!(result, Err(StorageError::WrongCommitments)));
        }
    }
    assert!(block_view_count > 0);
}
