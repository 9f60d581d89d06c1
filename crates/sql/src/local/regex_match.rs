//! The spans of a match and of its groups, by PostgreSQL's rules.
//!
//! The `regex` crate takes the first alternative that matches, so `a|ab` finds `a` in `ab`.
//! PostgreSQL takes the longest match, or the shortest if the pattern's first quantifier is lazy, and
//! then divides it among the subpatterns from left to right, each by its own preference.

use std::{
    cell::RefCell,
    collections::{HashMap, VecDeque},
    ops::Range,
    rc::{Rc, Weak},
};

use regex_automata::{
    Anchored, Input, MatchKind,
    hybrid::dfa::{Cache, DFA, OverlappingState},
    nfa::thompson,
};

use super::{
    Evaluator,
    pattern_cache::STEPS_PER_COMPILATION,
    regex_syntax::{Preference, Quantifier, Term, TermKind},
    text::BYTES_PER_STEP,
};
use crate::{
    SqlError, SqlState,
    error::{Result, bail},
};

/// Bounds the number of automata of one pattern.
const MAX_SUBPATTERNS: usize = 256;

/// The span of the match, and those of its first nine groups. An unmatched group's is empty.
pub type Spans = [Range<usize>; 10];

pub struct Subpattern {
    automaton: Automaton,
    traits: Traits,
    structure: Structure,
}

#[derive(Clone, Copy, Default)]
struct Traits {
    preference: Option<Preference>,
    /// Whether it has both greedy and lazy quantifiers.
    is_mixed: bool,
    has_groups: bool,
}

enum Structure {
    /// Has no capturing group.
    Opaque,
    Group(usize, Box<Subpattern>),
    Alternatives(Vec<Subpattern>),
    /// Each element, and the concatenation of those after it.
    Sequence(Vec<(Subpattern, Automaton)>),
    /// From zero to the given number of repetitions, of which the last one sets the groups.
    Repetition(Box<Subpattern>, Option<u32>),
}

pub type SharedAutomaton = RefCell<(DFA, Cache)>;

/// Lists all matches of a pattern that have a given start or end.
struct Automaton {
    source: String,
    /// One for each [`Direction`], compiled on first use and after an eviction.
    compiled: [RefCell<Weak<SharedAutomaton>>; 2],
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Forward,
    Reverse,
}

struct Parser<'a> {
    terms: &'a [Term],
    group_count: usize,
    subpattern_count: usize,
}

pub struct Matcher<'a> {
    pub evaluator: &'a Evaluator<'a>,
    pub text: &'a str,
    /// Later groups are not located, which spares their automata.
    pub last_group_index: usize,
}

impl Traits {
    fn from_preference(preference: Option<Preference>) -> Self {
        Self {
            preference,
            ..Self::default()
        }
    }

    /// The preference of `self` takes precedence.
    fn merge(self, other: Self) -> Self {
        let preferences = self.preference.zip(other.preference);
        Self {
            preference: self.preference.or(other.preference),
            is_mixed: self.is_mixed || other.is_mixed || preferences.is_some_and(|(x, y)| x != y),
            has_groups: self.has_groups || other.has_groups,
        }
    }

    fn is_uniform(self) -> bool {
        !self.is_mixed && !self.has_groups
    }
}

impl Subpattern {
    /// The `regex` crate must have accepted `terms`, which bounds their depth and their size.
    pub fn parse(terms: &[Term]) -> Result<Self> {
        let mut parser = Parser {
            terms,
            group_count: 0,
            subpattern_count: 0,
        };
        parser.parse_alternatives()
    }

    pub fn count_source_bytes(&self) -> usize {
        let count_pair =
            |(element, rest): &(Self, Automaton)| element.count_source_bytes() + rest.source.len();
        let nested_byte_count = match &self.structure {
            Structure::Opaque => 0,
            Structure::Group(_, body) | Structure::Repetition(body, _) => body.count_source_bytes(),
            Structure::Alternatives(list) => list.iter().map(Self::count_source_bytes).sum(),
            Structure::Sequence(elements) => elements.iter().map(count_pair).sum(),
        };
        self.automaton.source.len() + nested_byte_count
    }

    fn find_first_group(&self) -> Option<usize> {
        match &self.structure {
            Structure::Opaque => None,
            Structure::Group(index, _) => Some(*index),
            Structure::Repetition(body, _) => body.find_first_group(),
            Structure::Alternatives(list) => list.iter().find_map(Self::find_first_group),
            Structure::Sequence(elements) => elements.iter().find_map(|x| x.0.find_first_group()),
        }
    }

    fn new(source: String, traits: Traits, structure: Structure) -> Self {
        Self {
            automaton: Automaton::new(source),
            traits,
            structure,
        }
    }

    fn create_empty() -> Self {
        Self::new(String::new(), Traits::default(), Structure::Opaque)
    }

    fn concatenate(elements: Vec<Self>) -> Self {
        let (mut source, mut traits, mut pairs) = (String::new(), Traits::default(), Vec::new());
        for element in elements.into_iter().rev() {
            let rest = Automaton::new(source.clone());
            source.insert_str(0, &element.automaton.source);
            traits = element.traits.merge(traits);
            // What follows the last group need not be divided.
            pairs.extend(traits.has_groups.then_some((element, rest)));
        }
        pairs.reverse();
        Self::new(source, traits, Structure::Sequence(pairs))
    }

    fn repeat(self, quantifier: Quantifier) -> Self {
        let format_source = |quantifier| format!("(?:{}){quantifier}", self.automaton.source);
        let source = format_source(quantifier);
        let traits = Traits::from_preference(quantifier.preference).merge(self.traits);
        let structure = match (quantifier.min_count, quantifier.max_count) {
            (_, Some(0)) => return Self::create_empty(),
            _ if !traits.has_groups => Structure::Opaque,
            (0, max_count) => Structure::Repetition(self.into(), max_count),
            // All repetitions but the last are one element.
            (min_count, max_count) => {
                let prefix_source = format_source(Quantifier {
                    min_count: min_count - 1,
                    max_count: max_count.map(|count| count - 1),
                    ..quantifier
                });
                let prefix_traits = Traits::from_preference(traits.preference);
                let prefix = Self::new(prefix_source, prefix_traits, Structure::Opaque);
                Self::concatenate(vec![prefix, self]).structure
            }
        };
        Self::new(source, traits, structure)
    }
}

impl<'a> Parser<'a> {
    fn consume_term(&mut self, kinds: &[TermKind]) -> Option<&'a Term> {
        let (term, rest) = self.terms.split_first()?;
        kinds.contains(&term.kind).then(|| {
            self.terms = rest;
            term
        })
    }

    fn parse_alternatives(&mut self) -> Result<Subpattern> {
        let mut branches = vec![self.parse_sequence()?];
        while self.consume_term(&[TermKind::Alternation]).is_some() {
            branches.push(self.parse_sequence()?);
        }
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let sources = Vec::from_iter(branches.iter().map(|branch| &*branch.automaton.source));
        let source = format!("(?:{})", sources.join("|"));
        let greedy = Traits::from_preference(Some(Preference::Longest));
        let traits = (branches.iter()).fold(greedy, |traits, branch| traits.merge(branch.traits));
        Ok(Subpattern::new(
            source,
            traits,
            Structure::Alternatives(branches),
        ))
    }

    /// Adjacent atoms that have no group and no conflicting preferences form one element.
    fn parse_sequence(&mut self) -> Result<Subpattern> {
        let (mut elements, mut run) = (Vec::new(), Subpattern::create_empty());
        while let Some(atom) = self.parse_atom()? {
            let traits = run.traits.merge(atom.traits);
            if traits.is_uniform() {
                run.traits = traits;
                run.automaton.source += &atom.automaton.source;
                continue;
            }
            elements.extend([
                std::mem::replace(&mut run, Subpattern::create_empty()),
                atom,
            ]);
            self.subpattern_count += 1;
            if self.subpattern_count > MAX_SUBPATTERNS {
                bail!(
                    LimitExceeded,
                    "the pattern of regexp_replace has more than {MAX_SUBPATTERNS} groups and changes between greedy and lazy quantifiers"
                );
            }
        }
        elements.push(run);
        elements
            .retain(|element| element.traits.has_groups || !element.automaton.source.is_empty());
        Ok(Subpattern::concatenate(elements))
    }

    fn parse_atom(&mut self) -> Result<Option<Subpattern>> {
        use TermKind::{Atom, CaptureStart, GroupEnd, GroupStart};
        let Some(term) = self.consume_term(&[Atom, GroupStart, CaptureStart]) else {
            return Ok(None);
        };
        let (atom, quantifier) = if term.kind == Atom {
            let atom = Subpattern::new(term.source.clone(), Traits::default(), Structure::Opaque);
            (atom, term.quantifier)
        } else {
            self.group_count += usize::from(term.kind == CaptureStart);
            let index = self.group_count;
            let mut atom = self.parse_alternatives()?;
            if term.kind == CaptureStart {
                let (source, mut traits) = (atom.automaton.source.clone(), atom.traits);
                traits.has_groups = true;
                atom = Subpattern::new(source, traits, Structure::Group(index, atom.into()));
            }
            let end = self.consume_term(&[GroupEnd]);
            (atom, end.and_then(|term| term.quantifier))
        };
        Ok(Some(quantifier.into_iter().fold(atom, Subpattern::repeat)))
    }
}

impl Automaton {
    fn new(source: String) -> Self {
        Self {
            source,
            compiled: Default::default(),
        }
    }

    fn compile(&self, direction: Direction) -> Result<DFA> {
        // Each search is anchored at a character boundary, so no empty match splits a character.
        let nfa_config = thompson::Config::new()
            .utf8(false)
            .reverse(direction == Direction::Reverse);
        let config = DFA::config()
            .match_kind(MatchKind::All)
            .skip_cache_capacity_check(true);
        (DFA::builder().configure(config).thompson(nfa_config))
            .build(&self.source)
            .map_err(convert_error)
    }
}

fn convert_error(error: impl std::fmt::Display) -> SqlError {
    SqlState::LimitExceeded.with_message(format!(
        "the pattern of regexp_replace is too complex: {error}"
    ))
}

impl Matcher<'_> {
    /// Returns the end of the match of `pattern` at `start`, which must exist.
    pub fn find_end(&self, pattern: &Subpattern, start: usize) -> Result<usize> {
        self.select_end(pattern, start..self.text.len(), |_| true)
    }

    /// Sets the spans of the groups of `pattern`, which matches exactly `span`.
    pub fn locate_groups(
        &self,
        pattern: &Subpattern,
        mut span: Range<usize>,
        spans: &mut Spans,
    ) -> Result<()> {
        match &pattern.structure {
            _ if span.is_empty() || !pattern.traits.has_groups => {}
            Structure::Opaque => {}
            Structure::Group(index, body) => {
                if let Some(group_span) = spans.get_mut(*index) {
                    *group_span = span.clone();
                }
                self.locate_groups(body, span, spans)?;
            }
            Structure::Alternatives(branches) => {
                for branch in branches {
                    let starts = self.list_starts(&branch.automaton, span.clone())?;
                    if starts.first() == Some(&span.start) {
                        return self.locate_groups(branch, span, spans);
                    }
                }
            }
            Structure::Sequence(elements) => {
                for (element, rest) in elements {
                    if element.find_first_group() > Some(self.last_group_index) {
                        break;
                    }
                    let starts = self.list_starts(rest, span.clone())?;
                    let is_allowed = |end| starts.binary_search(&end).is_ok();
                    let end = self.select_end(element, span.clone(), is_allowed)?;
                    self.locate_groups(element, span.start..end, spans)?;
                    span.start = end;
                }
            }
            Structure::Repetition(body, max_count) => {
                let last = self.find_last_repetition(body, span, max_count.unwrap_or(u32::MAX))?;
                self.locate_groups(body, last, spans)?;
            }
        }
        Ok(())
    }

    /// Divides `span` into at most `max_count` non-empty matches of `body`, and returns the last.
    fn find_last_repetition(
        &self,
        body: &Subpattern,
        mut span: Range<usize>,
        mut max_count: u32,
    ) -> Result<Range<usize>> {
        if max_count == 1 {
            return Ok(span);
        }
        // The fewest repetitions that lead from each offset to the end of `span`.
        let mut distances = HashMap::from([(span.end, 0)]);
        let mut queue = VecDeque::from([(span.end, 0)]);
        while let Some((end, distance)) = queue.pop_front() {
            for start in self.list_starts(&body.automaton, span.start..end)? {
                distances.entry(start).or_insert_with(|| {
                    queue.push_back((start, distance + 1));
                    distance + 1
                });
            }
        }
        loop {
            let end = self.select_end(body, span.clone(), |end| {
                end > span.start && distances.get(&end).is_some_and(|count| *count < max_count)
            })?;
            if end == span.end {
                return Ok(span);
            }
            (span.start, max_count) = (end, max_count - 1);
        }
    }

    /// Returns the preferred end among the matches in `span` that begin at its start.
    fn select_end(
        &self,
        pattern: &Subpattern,
        span: Range<usize>,
        is_allowed: impl Fn(usize) -> bool,
    ) -> Result<usize> {
        let is_lazy = pattern.traits.preference == Some(Preference::Shortest);
        let mut selected = None;
        self.visit_matches(&pattern.automaton, Direction::Forward, span, |end| {
            if is_allowed(end) {
                selected = Some(end);
            }
            !is_lazy || selected.is_none()
        })?;
        selected.ok_or_else(|| {
            SqlState::Internal.with_message("a subpattern does not match its part of the text")
        })
    }

    /// Returns the starts of the matches in `span` that end at its end, in ascending order.
    fn list_starts(&self, automaton: &Automaton, span: Range<usize>) -> Result<Vec<usize>> {
        let mut starts = Vec::new();
        self.visit_matches(automaton, Direction::Reverse, span, |start| {
            starts.push(start);
            true
        })?;
        starts.reverse();
        Ok(starts)
    }

    /// Scans `span` from one bound, and passes the other bound of each match to `visit` for as long
    /// as that returns true.
    fn visit_matches(
        &self,
        automaton: &Automaton,
        direction: Direction,
        span: Range<usize>,
        mut visit: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        let compiled = self.load_automaton(automaton, direction)?;
        let (dfa, cache) = &mut *compiled.borrow_mut();
        let previous_size = cache.memory_usage();
        let search = match direction {
            Direction::Forward => DFA::try_search_overlapping_fwd,
            Direction::Reverse => DFA::try_search_overlapping_rev,
        };
        let input = Input::new(self.text).range(span).anchored(Anchored::Yes);
        let mut state = OverlappingState::start();
        loop {
            let previous_length = cache.search_total_len();
            search(dfa, cache, &input, &mut state).map_err(convert_error)?;
            // A full cache is cleared, which resets its total.
            let byte_count = (cache.search_total_len().checked_sub(previous_length))
                .unwrap_or(input.get_span().len());
            self.evaluator
                .count_steps(1 + byte_count / BYTES_PER_STEP)?;
            if !state.get_match().is_some_and(|bound| visit(bound.offset())) {
                let growth = cache.memory_usage().saturating_sub(previous_size);
                return self.evaluator.count_pattern_bytes(growth);
            }
        }
    }

    fn load_automaton(
        &self,
        automaton: &Automaton,
        direction: Direction,
    ) -> Result<Rc<SharedAutomaton>> {
        let mut reference = automaton.compiled[direction as usize].borrow_mut();
        if let Some(compiled) = reference.upgrade() {
            return Ok(compiled);
        }
        self.evaluator.count_steps(STEPS_PER_COMPILATION)?;
        let dfa = automaton.compile(direction)?;
        let cache = dfa.create_cache();
        let byte_count =
            size_of::<SharedAutomaton>() + dfa.get_nfa().memory_usage() + cache.memory_usage();
        self.evaluator.count_pattern_bytes(byte_count)?;
        let compiled = Rc::new(RefCell::new((dfa, cache)));
        *reference = Rc::downgrade(&compiled);
        (self.evaluator.patterns.automata.borrow_mut()).push(compiled.clone());
        Ok(compiled)
    }
}
