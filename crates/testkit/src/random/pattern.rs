//! Regular expressions over a small alphabet, so that a text has many possible matches.

use super::Workload;

#[rustfmt::skip]
const QUANTIFIERS: [&str; 18] = [
    "*", "+", "?", "*", "+", "*?", "+?", "??", "{0}", "{2}", "{2}?", "{0,2}", "{0,3}?", "{1,1}", "{1,1}?", "{1,3}",
    "{2,}", "{2,3}?",
];

impl Workload {
    /// Returns a query that applies `regexp_replace` with one pattern to several texts.
    pub fn generate_replacement_query(&mut self) -> String {
        let pattern = self.generate_pattern(2);
        let arguments = self.pick(&["''", "'g'", "'gi'", "'gn'", "2, 2", "3, 0, 'w'"]);
        let texts = self.repeat(8, 8, |workload| {
            let alphabet = ["a", "a", "a", "b", "b", "A", "ż", "\n"];
            let characters = workload.repeat(0, 9, |workload| workload.pick(&alphabet));
            format!("('{}')", characters.concat())
        });
        format!(
            r"SELECT regexp_replace(v, '{pattern}', '<\&|\1|\2|\3|\4>', {arguments}) FROM (VALUES {}) s (v)",
            texts.join(", ")
        )
    }

    fn generate_pattern(&mut self, depth: u32) -> String {
        let count = self.pick(&[1, 1, 1, 2, 3]);
        let generate_branch = |workload: &mut Self| {
            let min_count = usize::from(workload.draw(0.8));
            (workload.repeat(min_count, 3, |workload| workload.generate_term(depth))).concat()
        };
        self.repeat(count, count, generate_branch).join("|")
    }

    fn generate_term(&mut self, depth: u32) -> String {
        if self.draw(0.07) {
            return self
                .pick(&["^", "$", r"\y", r"\m", r"\M", r"\A", r"\Z"])
                .into();
        }
        let atom = if depth > 0 && self.draw(0.5) {
            let prefix = self.pick(&["", "", "?:"]);
            format!("({prefix}{})", self.generate_pattern(depth - 1))
        } else {
            self.pick(&["a", "a", "b", ".", ".", "ż", "[^a]", r"\w"])
                .into()
        };
        match self.draw(0.6) {
            true => atom + self.pick(&QUANTIFIERS),
            false => atom,
        }
    }
}
