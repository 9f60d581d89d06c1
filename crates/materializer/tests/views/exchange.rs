//! Another holder's commitments and the views of blocks give the bytes that the rows do.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_materializer::ViewCommitments;
use tallyhouse_primitives::{IntSlice, Level, codec};
use tallyhouse_storage::StorageError;
use tallyhouse_views::PartId;

use crate::fixture::{Fixture, KEY};

/// Adds 1 to the first row of the part at `index`.
fn change_first_row(claims: &mut ViewCommitments, index: usize, level: Level) {
    let (difference, _) = KEY.commit_unit(level, IntSlice::U8(&[1]), Scalar::ZERO);
    let part = &mut claims.points[index];
    *part = (difference.decompress().unwrap() * Scalar::ONE + part.decompress().unwrap()).into();
}

#[test]
fn shortcuts_give_the_same_view_and_wrong_commitments_are_refused() {
    let fixture = Fixture::new(true);
    let mut block_view_count = 0;
    for view in &fixture.views {
        let expected = &fixture.read_view(view);
        let claims = expected.list_commitments();
        let actual = fixture.check_view(view, claims.clone()).unwrap();
        assert!(codec::encode(&actual) == codec::encode(expected));

        for hints in [Vec::new(), claims.hints.iter().copied().rev().collect()] {
            let points = claims.points.clone();
            let actual = fixture.check_view(view, ViewCommitments { hints, points });
            assert!(codec::encode(&actual.unwrap()) == codec::encode(expected));
        }
        assert!(codec::encode(&fixture.merge_view(view)) == codec::encode(expected));

        let assert_refused = |change: &dyn Fn(&mut ViewCommitments)| {
            let mut changed = claims.clone();
            change(&mut changed);
            let result = fixture.check_view(view, changed);
            assert!(matches!(result, Err(StorageError::WrongCommitments)));
        };
        assert_refused(&|claims| claims.points.rotate_left(1));
        assert_refused(&|claims| claims.points[0].0[47] ^= 1);
        // The negated point.
        assert_refused(&|claims| claims.points.last_mut().unwrap().0[0] ^= 0x20);
        assert_refused(&|claims| claims.points.truncate(1));
        assert_refused(&|claims| claims.points.push(claims.points[0]));
        let page_count = expected.tree.count_pages();
        let is_block = |page: &usize| {
            (expected.read_part(KEY.geometry(), PartId::from_block(*page))).is_some()
        };
        if let Some(first_page) = (0..page_count).find(is_block) {
            assert_refused(&|claims| change_first_row(claims, page_count, Level::Block));
            assert_refused(&|claims| {
                change_first_row(claims, first_page, Level::Page);
                change_first_row(claims, page_count, Level::Block);
            });
            block_view_count += 1;
        }
    }
    assert!(block_view_count > 0);
}

#[test]
fn a_changed_copy_is_refused_or_gives_the_same_view() {
    let fixture = Fixture::new(true);
    for view in &fixture.views {
        let expected = codec::encode(&fixture.read_view(view));
        let check_copy = |bytes: &[u8]| {
            Some(codec::encode(
                &fixture.check_copy(view, codec::decode(bytes).ok()?)?,
            ))
        };
        assert!(check_copy(&expected).unwrap() == expected);
        // The tree comes first, and the parts follow.
        let positions = (0..800)
            .step_by(3)
            .chain((800..expected.len()).step_by(211));
        for position in positions.filter(|position| *position < expected.len()) {
            let mut changed = expected.clone();
            changed[position] ^= 1;
            assert!(check_copy(&changed).is_none_or(|actual| actual == expected));
        }
    }
}
