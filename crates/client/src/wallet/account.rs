//! What the processes of one key and `state_dir` have received from one cluster for one table, and
//! what they have paid. See `journal/payment-states.md`.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::Extension;
pub(crate) use tallyhouse_rpc::messages::payment::Totals;
use tallyhouse_rpc::messages::payment::{Subtotal, count_free_discards};

/// Returns the largest totals that the key is certain to owe. `subtotals` have distinct ids.
///
/// Of any set of subtotals, the one that began first has a `start` that includes none of their
/// payments. So the set's least `start` plus all its payments counts no payment twice.
pub(crate) fn compute_minimum_totals(subtotals: &[Subtotal]) -> Totals {
    let sum_from = |start: Totals| {
        let is_later = |x: &&Subtotal| x.start.combine_fields(start, u64::min) == start;
        let mut sum = start;
        (subtotals.iter().filter(is_later)).for_each(|x| sum.add_totals(x.paid));
        sum
    };
    (subtotals.iter()).fold(Totals::default(), |maximum, subtotal| {
        maximum.combine_fields(sum_from(subtotal.start), u64::max)
    })
}

/// The account's current subtotal. It is replaced each day, so that the payments of machines that no
/// longer report do not hide a missing one for good.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SubtotalState {
    value: Subtotal,
    /// A hash of the path of the `state_dir` in which the debt was recorded.
    debt_directory: [u8; 3],
    is_reported: bool,
    is_expired: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The largest totals that this key is known to have signed.
    pub signed: Totals,
    /// Payments that no voucher counts yet.
    pub debt: Totals,
    /// Its id is stored with the debt, so that a restored copy of that debt counts under the same id.
    #[serde(with = "Extension::<3>")]
    subtotal: Option<SubtotalState>,
    /// Payments for verified answers that have not been returned. Later answers use them up.
    advance: Totals,
    /// The credits that remain of advances for answers at a higher price.
    #[serde(with = "Extension::<3>")]
    overpaid_amount: u64,
    /// The UTC day of the fields below, after which the coordinator forgets unpaid answers.
    day: u64,
    /// Whether the latest answer had a query budget, under which unpaid answers do not expire.
    has_budget: bool,
    /// Verified answers minus payments.
    payable: Totals,
    /// The discarded answers that are free: those that were verified, and the others.
    discarded: Totals,
    lost_count: u8,
}

impl Account {
    /// Earlier releases did not record which unpaid answers were verified, so none is payable.
    pub fn from_unpaid_count(lost_count: u8, day: u64) -> Self {
        Self {
            lost_count,
            day,
            ..Self::default()
        }
    }

    pub fn start_day(&mut self, day: u64) {
        if day > self.day && !self.has_budget {
            self.payable = Totals::default();
            (self.discarded, self.lost_count) = (Totals::default(), 0);
        }
        if let Some(state) = &mut self.subtotal {
            state.is_expired |= day > self.day;
        }
        let has_debt = self.debt != Totals::default();
        (self.subtotal).take_if(|state| state.is_expired && state.is_reported && !has_debt);
        self.day = self.day.max(day);
    }

    /// Records totals that this key has signed, here or elsewhere.
    pub fn merge_signed(&mut self, totals: Totals) {
        self.signed = self.signed.combine_fields(totals, u64::max);
    }

    pub fn sign_debt(&mut self) {
        let debt = std::mem::take(&mut self.debt);
        if let Some(state) = self.subtotal.as_mut().filter(|_| debt != Totals::default()) {
            if state.value.paid == Totals::default() {
                state.value.start = self.signed;
            }
            state.value.paid.add_totals(debt);
            state.is_reported = false;
        }
        self.signed.add_totals(debt);
    }

    pub fn set_debt_directory(&mut self, directory_hash: [u8; 3]) {
        if let Some(state) = &mut self.subtotal {
            state.debt_directory = directory_hash;
        }
    }

    /// Takes over a debt whose process is gone. It may come from a backup or a power loss, so that newer
    /// totals include it, and therefore extends only the totals that were stored with it. A copy at
    /// another path leaves it to the original, whose process may still run.
    pub fn recover_debt(&mut self, directory_hash: [u8; 3]) {
        match (self.subtotal).take_if(|state| state.debt_directory != directory_hash) {
            Some(_) => self.debt = Totals::default(),
            None => self.sign_debt(),
        }
    }

    pub fn get_subtotal(&self) -> Option<Subtotal> {
        let subtotal = self.subtotal.map(|state| state.value);
        subtotal.filter(|subtotal| subtotal.paid != Totals::default())
    }

    /// Records that the coordinator has `subtotal`.
    pub fn record_report(&mut self, subtotal: Subtotal) {
        if let Some(state) = &mut self.subtotal {
            state.is_reported |= state.value == subtotal;
        }
    }

    pub fn record_verification(&mut self, price: u64, has_budget: bool) {
        self.has_budget = has_budget;
        self.payable.add_totals(Totals::new(1, price));
    }

    /// Records an answer that may have been delivered, and was not verified.
    pub fn record_loss(&mut self) {
        self.lost_count = self.lost_count.saturating_add(1);
    }

    fn record_payment(&mut self, payment: Totals) {
        self.subtotal.get_or_insert_with(|| SubtotalState {
            value: Subtotal {
                id: rand::random(),
                ..Subtotal::default()
            },
            ..SubtotalState::default()
        });
        self.debt.add_totals(payment);
        self.payable.subtract_totals(payment);
    }

    pub fn pay_answer(&mut self, price: u64, window_answers: u64) {
        // A voucher below the price frees no slot of the credit window. So an overpayment is offset
        // by whole answers, which stay in a quarter of that day's window.
        let pending_count = (self.payable.answer_count).saturating_sub(self.discarded.answer_count);
        if self.advance.answer_count == 0
            && (1..=self.overpaid_amount).contains(&price)
            && pending_count <= window_answers / 4
        {
            self.overpaid_amount -= price;
            return;
        }
        let mut payment = Totals::new(1, price);
        payment.subtract_totals(self.advance);
        self.advance.subtract_totals(Totals::new(1, price));
        if self.advance.answer_count == 0 {
            let remainder = std::mem::take(&mut self.advance);
            self.discarded.subtract_totals(remainder);
            self.overpaid_amount = self.overpaid_amount.saturating_add(remainder.amount);
        }
        self.record_payment(payment);
    }

    /// Returns the day whose free discards this account counts, or `None` if they are never renewed.
    pub fn get_discard_day(&self) -> Option<u64> {
        (!self.has_budget).then_some(self.day)
    }

    pub fn has_free_discard(&self, window_answers: u64) -> bool {
        self.discarded.answer_count + u64::from(self.lost_count)
            < count_free_discards(window_answers).into()
    }

    pub fn record_free_discard(&mut self, price: u64) {
        self.discarded.add_totals(Totals::new(1, price));
    }

    /// Pays for a verified answer only once free answers fill half of the credit window.
    pub fn discard_answer(&mut self, price: u64, window_answers: u64) {
        match self.has_free_discard(window_answers) {
            true => self.record_free_discard(price),
            false => self.pay_answer(price, window_answers),
        }
    }

    /// Pays for an answer that [`Self::discard_answer`] left unpaid.
    pub fn pay_free_discard(&mut self, price: u64, window_answers: u64) {
        self.discarded.subtract_totals(Totals::new(1, price));
        self.pay_answer(price, window_answers);
    }

    /// Pays ahead for the verified answers of statements in progress. Without any, it pays ahead for one
    /// discarded answer if `includes_discards` is set.
    pub fn pay_in_advance(&mut self, includes_discards: bool) {
        let mut payment = self.payable;
        payment.subtract_totals(self.discarded);
        if payment.answer_count == 0 {
            let mean_price = self.payable.amount.checked_div(self.payable.answer_count);
            let Some(price) = mean_price.filter(|_| includes_discards) else {
                return;
            };
            payment = Totals::new(1, price);
        }
        self.advance.add_totals(payment);
        self.record_payment(payment);
    }

    /// Records that an answer for which [`Self::pay_answer`] has paid was not returned.
    pub fn record_advance(&mut self, price: u64) {
        self.advance.add_totals(Totals::new(1, price));
    }

    /// Returns the paid answers of the key, and this account's verified ones that are unpaid.
    pub fn count_verified_answers(&self) -> u64 {
        let counts = [self.signed, self.debt, self.payable].map(|totals| totals.answer_count);
        counts.into_iter().fold(0, u64::saturating_add)
    }

    pub fn get_lost_amount(&self, price: u64) -> u64 {
        price.saturating_mul(self.lost_count.into())
    }

    /// Returns the total that the coordinator expects the escrow to have covered.
    pub fn get_committed_amount(&self, price: u64) -> u64 {
        let lost_amount = self.get_lost_amount(price);
        let amounts = [self.signed.amount, self.debt.amount, self.payable.amount];
        amounts.into_iter().fold(lost_amount, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn payments_never_exceed_the_verified_answers_and_end_at_the_returned_ones() {
        for seed in 0..200 {
            let (mut rng, mut account) = (StdRng::seed_from_u64(seed), Account::default());
            let (mut verified, mut returned) = (Totals::default(), Totals::default());
            let (mut held_prices, mut discarded_count) = (Vec::new(), 0);
            for step in 0..2_000 {
                // In the second half every answer is returned, which uses up the advance.
                match rng.random_range(0..if step < 1_000 { 7 } else { 5 }) {
                    0..2 => {
                        let price = rng.random_range(3..=3 + seed % 2 * 4);
                        account.record_verification(price, false);
                        verified.add_totals(Totals::new(1, price));
                        held_prices.push(price);
                    }
                    2..5 => held_prices.drain(..).for_each(|price| {
                        account.pay_answer(price, 32);
                        returned.add_totals(Totals::new(1, price));
                    }),
                    5 if discarded_count < 16 && !held_prices.is_empty() => {
                        account.discard_answer(held_prices.remove(0), 32);
                        discarded_count += 1;
                    }
                    _ => account.pay_in_advance(rng.random()),
                }
                let paid = account.debt;
                // Odd seeds vary the price, so that one advance can cover several answers.
                assert!(seed % 2 == 1 || returned.answer_count <= paid.answer_count);
                assert!(paid.answer_count <= verified.answer_count);
                assert!((returned.amount..=verified.amount).contains(&paid.amount));
            }
            let expected = returned.amount + account.overpaid_amount;
            assert_eq!(account.debt.amount, expected, "seed {seed}");
            assert!(seed % 2 == 1 || account.debt == returned, "seed {seed}");
        }
    }

    /// Machines pay, and see arbitrary earlier vouchers and reports. Odd seeds also change the day,
    /// and replace accounts with backups of any machine. `directory_hash` is 0 for the same path.
    fn check_random_machines(directory_hash: u8, signs_before_restore: bool) {
        for seed in 0..400 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut owed = Totals::new(100, 700);
            let mut accounts = [Account {
                signed: owed,
                ..Account::default()
            }; 3];
            let mut history = accounts.to_vec();
            let sum_subtotals = |accounts: &mut dyn Iterator<Item = Account>| {
                let subtotals = accounts.filter_map(|x| x.get_subtotal()).map(|x| (x.id, x));
                let subtotals = BTreeMap::from_iter(subtotals).into_values();
                compute_minimum_totals(&Vec::from_iter(subtotals))
            };
            for step in 0..200 {
                let index = rng.random_range(0..3);
                let account = &mut accounts[index];
                let earlier = *history.choose(&mut rng).unwrap();
                account.start_day(seed % 2 * step / 20);
                match rng.random_range(0..7 + seed % 2) {
                    0..2 => {
                        let price = rng.random_range(0..9);
                        account.pay_answer(price, 32);
                        owed.add_totals(Totals::new(1, price));
                    }
                    2..4 => account.sign_debt(),
                    4 => account.merge_signed(earlier.signed),
                    5..7 => {
                        let mut reports = history.iter().copied().filter(|_| rng.random_bool(0.9));
                        account.merge_signed(sum_subtotals(&mut reports));
                        account.record_report(account.get_subtotal().unwrap_or_default());
                    }
                    _ => {
                        if signs_before_restore {
                            accounts.iter_mut().for_each(Account::sign_debt);
                        }
                        accounts[index] = earlier;
                        if earlier.debt != Totals::default() {
                            accounts[index].recover_debt([directory_hash; 3]);
                        }
                    }
                }
                let account = &accounts[index];
                let maximum = account.signed.combine_fields(owed, u64::max);
                assert_eq!(maximum, owed, "the key overpaid: seed {seed}, step {step}");
                history.push(*account);
            }
            accounts.iter_mut().for_each(Account::sign_debt);
            let recovered = sum_subtotals(&mut accounts.into_iter());
            assert!(seed % 2 == 1 || recovered == owed, "seed {seed}");
        }
    }

    #[test]
    fn subtotals_recover_lost_payments_and_never_exceed_the_answers() {
        check_random_machines(0, true);
        check_random_machines(1, false);
    }

    /// An open bug: journal/bug-copied-state-pays-twice.md.
    #[test]
    #[should_panic(expected = "the key overpaid")]
    fn a_clone_at_the_same_path_does_not_repeat_a_pending_payment() {
        check_random_machines(0, false);
    }

    #[test]
    fn a_large_account_fits_the_file_name_of_a_state_cell() {
        let (cumulative, pending) = (Totals::new(1 << 34, 1 << 62), Totals::new(9_999, 1 << 55));
        let mut account = Account {
            signed: cumulative,
            advance: pending,
            overpaid_amount: pending.amount,
            day: 99_999,
            discarded: pending,
            ..Account::default()
        };
        account.record_payment(cumulative);
        account.sign_debt();
        (account.debt, account.payable) = (pending, pending);
        let directory = tempfile::tempdir().unwrap();
        let cell = crate::state_cell::StateCell::new(directory.path(), "account");
        // The 6 bytes stand for a sequence number of 13 digits.
        (cell.update_value(|value| Ok(value.replace((account, [0u8; 6]))))).unwrap();
    }

    #[test]
    fn an_advance_does_not_include_the_price_of_free_discards() {
        let mut account = Account::default();
        account.record_verification(1_000, false);
        account.discard_answer(1_000, 32);
        account.record_verification(10, false);
        account.pay_in_advance(true);
        assert_eq!(account.debt, Totals::new(1, 10));
    }

    #[test]
    fn an_advance_is_used_up_after_a_price_cut() {
        let mut account = Account::default();
        account.record_verification(100, false);
        account.pay_in_advance(false);
        account.discard_answer(100, 32);
        for _ in 0..4 {
            account.record_verification(50, false);
            account.pay_answer(50, 32);
        }
        assert_eq!(account.debt.amount, 200, "the advance was not used up");
    }

    #[test]
    fn a_large_overpayment_is_offset_over_days_without_filling_the_window() {
        let mut account = Account::default();
        account.record_verification(100, false);
        account.pay_in_advance(false);
        account.discard_answer(100, 32);
        for index in 0..20 * 50 {
            account.start_day(index / 50);
            account.record_verification(1, false);
            account.pay_answer(1, 32);
            assert!(account.payable.answer_count <= account.discarded.answer_count + 8);
        }
        assert_eq!(account.debt.amount, 20 * 50);
    }

    /// An open bug: journal/bug-price-cut-forfeits-advance.md.
    #[test]
    #[should_panic(expected = "the advance was not used up")]
    fn a_large_overpayment_is_offset_on_the_same_day() {
        let mut account = Account::default();
        account.record_verification(100, false);
        account.pay_in_advance(false);
        account.discard_answer(100, 32);
        for _ in 0..100 {
            account.record_verification(1, false);
            account.pay_answer(1, 32);
        }
        assert_eq!(account.debt.amount, 100, "the advance was not used up");
    }

    #[test]
    fn an_account_without_an_overpayment_keeps_its_encoding() {
        let stored = [1, 5, 0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 2];
        let account: Account = tallyhouse_primitives::codec::decode(&stored).unwrap();
        let expected = Account {
            signed: Totals::new(1, 5),
            ..Account::from_unpaid_count(2, 7)
        };
        assert_eq!(account, expected);
    }

    #[test]
    fn free_discards_are_renewed_each_day_only_without_a_budget() {
        for (has_budget, expected_count) in [(false, 0), (true, 16)] {
            let mut account = Account::default();
            for index in 0..32 {
                account.start_day(1 + index / 16);
                account.record_verification(5, has_budget);
                account.discard_answer(5, 32);
            }
            assert_eq!(account.debt.answer_count, expected_count);
        }
    }
}
