//! The compiled patterns of one evaluation, within a memory limit.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    hash::Hash,
    rc::Rc,
};

use regex_automata::meta::Regex;

use super::{
    Evaluator,
    regex_match::SharedAutomaton,
    regex_replace::{CompiledPattern, ReplacePattern},
    text::{BYTES_PER_STEP, Pattern},
};
use crate::error::Result;

const MAX_CACHED_PATTERNS: usize = 64;
const MAX_CACHED_BYTES: usize = 256 << 20;
/// Compiling a small pattern takes about as long as this many steps.
pub(super) const STEPS_PER_COMPILATION: usize = 1000;

type PatternMap<K, V> = RefCell<HashMap<K, Rc<V>>>;

#[derive(Default)]
pub struct PatternCache {
    pub regexes: PatternMap<Pattern, Regex>,
    pub replace_patterns: PatternMap<ReplacePattern, CompiledPattern>,
    /// Owns the automata of `replace_patterns`, so that they can be evicted during a match.
    pub automata: RefCell<Vec<Rc<SharedAutomaton>>>,
    /// The bytes that were added since the last eviction.
    byte_count: Cell<usize>,
}

impl Evaluator<'_> {
    /// Accounts for `byte_count` bytes of new automata, and empties the cache if they exceed its limit.
    pub(super) fn count_pattern_bytes(&self, byte_count: usize) -> Result<()> {
        let cache = &self.patterns;
        cache.byte_count.update(|total| total + byte_count);
        if cache.byte_count.get() > MAX_CACHED_BYTES {
            cache.regexes.take();
            cache.replace_patterns.take();
            cache.automata.take();
            cache.byte_count.set(byte_count);
        }
        // The steps of a compilation cover a small automaton.
        self.count_steps((byte_count / BYTES_PER_STEP).saturating_sub(STEPS_PER_COMPILATION))
    }

    /// `compile` also returns the size of its result in bytes.
    pub(super) fn compile_cached<K: Hash + Eq, V>(
        &self,
        map: &PatternMap<K, V>,
        pattern: K,
        compile: impl FnOnce(&K) -> Result<(V, usize)>,
    ) -> Result<Rc<V>> {
        if let Some(compiled) = map.borrow().get(&pattern) {
            return Ok(compiled.clone());
        }
        self.count_steps(STEPS_PER_COMPILATION)?;
        let (compiled, byte_count) = compile(&pattern)?;
        self.count_pattern_bytes(byte_count)?;
        let (mut map, compiled) = (map.borrow_mut(), Rc::new(compiled));
        if map.len() >= MAX_CACHED_PATTERNS {
            map.clear();
        }
        map.insert(pattern, compiled.clone());
        Ok(compiled)
    }
}
