//! What the processes of one key and `state_dir` have received from one cluster for one table, and
//! what they have paid. See `journal/payment-states.md`.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::Extension;
use tallyhouse_rpc::messages::payment::count_free_discards;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub answer_count: u64,
    pub amount: u64,
}

impl Totals {
    pub fn new(answer_count: u64, amount: u64) -> Self {
        Self {
            answer_count,
            amount,
        }
    }

    fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self::new(
            combine(self.answer_count, other.answer_count),
            combine(self.amount, other.amount),
        )
    }

    fn add_totals(&mut self, other: Self) {
        *self = self.combine_fields(other, u64::saturating_add);
    }

    fn subtract_totals(&mut self, other: Self) {
        *self = self.combine_fields(other, u64::saturating_sub);
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The largest totals that this key is known to have signed.
    pub signed: Totals,
    /// Payments that no voucher counts yet.
    pub debt: Totals,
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
        self.day = self.day.max(day);
    }

    /// Records totals that this key has signed, here or elsewhere.
    pub fn merge_signed(&mut self, totals: Totals) {
        self.signed = self.signed.combine_fields(totals, u64::max);
    }

    pub fn sign_debt(&mut self) {
        self.signed.add_totals(std::mem::take(&mut self.debt));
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

    /// Pays for a verified answer only once free answers fill half of the credit window.
    pub fn discard_answer(&mut self, price: u64, window_answers: u64) {
        match self.has_free_discard(window_answers) {
            true => self.discarded.add_totals(Totals::new(1, price)),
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
    use rand::{RngExt, SeedableRng, rngs::StdRng};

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
