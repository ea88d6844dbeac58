//! What each member has paid each other one in a period. A posting names only the other account, so the
//! accounts' owners are listed first.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use anyhow::Result;
use client::Client;
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use model::{AccountId, CutoffReport, Line, MemberId, Turnover};
use service::Cursor;

use crate::Differences;
use crate::feeds::{MEMBERS_AT_ONCE, Tally};

/// One member's debits, by payee. Withdrawals have none, and are left out.
#[derive(Clone)]
pub struct Payees {
    owners: Arc<HashMap<AccountId, MemberId>>,
    sums: BTreeMap<MemberId, Turnover>,
}

impl Payees {
    pub async fn new(client: &Client, members: impl Iterator<Item = MemberId>) -> Result<Self> {
        let list = async |member| {
            let (mut accounts, mut next) = (Vec::new(), Some(Cursor::default()));
            while let Some(after) = next {
                let page = client.accounts(member, after).await?;
                accounts.extend(page.accounts.iter().map(|it| (it.id, member)));
                next = page.next;
            }
            anyhow::Ok(accounts)
        };
        let mut owners = HashMap::default();
        let mut lists =
            std::pin::pin!(stream::iter(members).map(list).buffer_unordered(MEMBERS_AT_ONCE));
        while let Some(accounts) = lists.try_next().await? {
            owners.extend(accounts);
        }
        Ok(Self::with_owners(owners))
    }

    pub fn with_owners(owners: HashMap<AccountId, MemberId>) -> Self {
        Self { owners: owners.into(), sums: BTreeMap::new() }
    }
}

impl Tally for Payees {
    /// A debit to an account that nobody owns is left out, so the sums then differ from the cut-off's.
    fn add(&mut self, posting: &Line) {
        let credit = posting.counterparty.filter(|_| posting.change < 0);
        if let Some(&payee) = credit.and_then(|it| self.owners.get(&it)) {
            let debit = Turnover { sum: -i128::from(posting.change), count: 1 };
            self.sums.entry(payee).or_default().add(debit);
        }
    }
}

/// The sums as CSV, provided that they add up to each member's debits and credits in the cut-off.
pub fn csv<'a>(
    payers: impl Iterator<Item = (MemberId, &'a Payees)>,
    report: &CutoffReport,
) -> Result<String, Differences> {
    let (mut csv, mut found) =
        ("payer,payee,count,sum\n".to_owned(), BTreeMap::<_, [Turnover; 2]>::new());
    for (payer, Payees { sums, .. }) in payers {
        for (&payee, &paid) in sums {
            _ = writeln!(csv, "{payer},{payee},{},{}", paid.count, paid.sum);
            found.entry(payer).or_default()[0].add(paid);
            found.entry(payee).or_default()[1].add(paid);
        }
    }
    let mut differences = Differences::none();
    for (&member, totals) in
        report.totals.iter().filter(|it| !it.is_partial).flat_map(|it| &it.members)
    {
        if found.remove(&member).unwrap_or_default() != [totals.debits, totals.credits] {
            let line = format!(
                "the postings of member {member} do not add up to its totals in cut-off {}; run `meridian verify`",
                report.number
            );
            differences.of_member(member, line);
        }
    }
    differences.require_none().map(|()| csv)
}
