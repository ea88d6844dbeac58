//! A partition's books: its accounts, holds, decisions and postings, and the sums and indexes over them.
//!
//! | Module | Subject |
//! |---|---|
//! | `booking` | The only two ways in which a balance is written. Start here |
//! | `account_table`, `account_index`, `directory` | The accounts, by number and by member |
//! | `blocking`, `quotas` | What members may do to their own accounts |
//! | `caps` | The members' net debit caps |
//! | `pause` | Whose payments wait after a loss |
//! | `dedup_window`, `payments`, `basis` | The latest decisions |
//! | `holds`, `incoming` | The open holds, and the room that they reserve in the accounts that they will credit |
//! | `hold_listing` | A member's list of those |
//! | `shared_rows`, `checked_table`, `expiries` | The flat tables in which those lie |
//! | `new_records` | The records that are on their way to the archive |
//! | `feeds`, `declines`, `skip_links`, `runs_by_account`, `first_openings` | What leads a query to those records |
//! | `totals` | The members' turnover since the last cut-off |
//! | `mandates` | Which commands of the running epoch are an operator's |
//! | `invariants` | What must hold between two epochs, for the simulator to test |
//! | `work` | Counting what the tables visit |

mod account_index;
pub(crate) mod account_table;
pub(crate) mod basis;
pub(crate) mod blocking;
pub(crate) mod booking;
pub(crate) mod caps;
mod checked_table;
pub(crate) mod declines;
pub(crate) mod dedup_window;
pub(crate) mod directory;
pub(crate) mod expiries;
pub(crate) mod feeds;
pub(crate) mod first_openings;
pub(crate) mod hold_listing;
pub(crate) mod holds;
pub(crate) mod incoming;
mod invariants;
pub(crate) mod mandates;
pub(crate) mod new_records;
pub(crate) mod pause;
pub(crate) mod payments;
pub(crate) mod quotas;
mod runs_by_account;
mod shared_rows;
pub(crate) mod skip_links;
pub(crate) mod totals;
pub(crate) mod work;

use std::collections::BTreeSet;

use model::{
    Account, AccountId, ArchiveDigest, ArchiveOffset, CutoffNumber, MemberId, PartitionId,
    PaymentKind, Placement, Rules, Timestamp, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::answers::BindingAnswers;
use crate::books::account_table::{AccountTable, RowChecksum};
use crate::books::caps::Caps;
use crate::books::dedup_window::DedupWindow;
use crate::books::directory::Directory;
use crate::books::feeds::Feeds;
use crate::books::first_openings::FirstOpenings;
use crate::books::holds::HoldIndex;
use crate::books::incoming::{Incoming, IncomingIndex};
use crate::books::mandates::Mandates;
use crate::books::new_records::NewRecords;
use crate::books::pause::Pause;
use crate::books::payments::Payments;
use crate::books::skip_links::SkipLinks;
use crate::positions::Positions;
use crate::{Audience, DecisionNotice, Epoch, ExecutionDigest, Uploaded, Watermark};

/// All that the passes may read and change.
#[derive(Debug)]
pub struct Books {
    pub(crate) accounts: AccountTable,
    pub(crate) state: State,
    pub(crate) hold_index: HoldIndex,
    pub(crate) incoming_index: IncomingIndex,
    pub(crate) directory: Directory,
    pub(crate) mandates: Mandates,
    pub(crate) answers: BindingAnswers,
    /// Who hears the decisions of the running pass.
    pub(crate) audience: Audience,
    /// How many decisions have had no answer, because their calls were outside the audience.
    pub(crate) unheard: usize,
    pub(crate) records: NewRecords,
}

/// What is replicated of the books, apart from the accounts. A checkpoint clones it whole.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct State {
    pub id: PartitionId,
    pub placement: Placement,
    /// The last epoch that has finished, and the digests as of its end.
    pub epoch: Epoch,
    pub digest: ExecutionDigest,
    pub archive_digest: ArchiveDigest,
    /// The time of the latest epoch whose first pass has run.
    pub time: Timestamp,
    pub dedup_window: DedupWindow,
    pub feeds: Feeds,
    pub skip_links: SkipLinks,
    pub positions: Positions,
    pub first_openings: FirstOpenings,
    pub row_checksum: RowChecksum,
    pub suspended: BTreeSet<MemberId>,
    // The derived encoding ends here. `stored` writes and reads the later fields.
    #[serde(skip)]
    pub rules: Rules,
    #[serde(skip)]
    pub payments: Payments,
    #[serde(skip)]
    pub watermark: Watermark,
    /// It is `None` before rules 5.
    #[serde(skip)]
    pub incoming: Option<Incoming>,
    /// See [`Books::has_paused_openings_of`].
    #[serde(skip)]
    pub paused_openings: BTreeSet<MemberId>,
    /// It is `None` unless payments wait after a loss.
    #[serde(skip)]
    pub pause: Option<Pause>,
    /// The members whose debits an operator has stopped.
    #[serde(skip)]
    pub stopped: BTreeSet<MemberId>,
    #[serde(skip)]
    pub caps: Caps,
    /// The legs that operators have asked for in the running epoch. It is empty between epochs, and is not stored.
    #[serde(skip)]
    pub operators_legs: BTreeSet<(PaymentKind, Transfer)>,
}

impl State {
    pub fn new(id: PartitionId, placement: Placement, dedup_window_len: usize) -> Self {
        Self {
            id,
            placement,
            epoch: Epoch::default(),
            digest: ExecutionDigest::default(),
            archive_digest: ArchiveDigest::default(),
            time: Timestamp::default(),
            dedup_window: DedupWindow::new(dedup_window_len),
            feeds: Feeds::default(),
            skip_links: SkipLinks::default(),
            positions: Positions::default(),
            first_openings: FirstOpenings::default(),
            row_checksum: RowChecksum::default(),
            suspended: BTreeSet::new(),
            rules: Rules::V1,
            payments: Payments::default(),
            watermark: Watermark::default(),
            incoming: None,
            paused_openings: BTreeSet::new(),
            pause: None,
            stopped: BTreeSet::new(),
            caps: Caps::default(),
            operators_legs: BTreeSet::new(),
        }
    }
}

impl Books {
    pub(crate) fn empty(state: State) -> Self {
        Self::of(AccountTable::from_pages(Vec::new()), state, ArchiveOffset(0))
    }

    pub(crate) fn of(mut accounts: AccountTable, state: State, archive_end: ArchiveOffset) -> Self {
        accounts.prepare_to_share();
        Self {
            directory: Directory::of(&accounts),
            mandates: Mandates::default(),
            answers: BindingAnswers::default(),
            audience: Audience::Everybody,
            unheard: 0,
            hold_index: HoldIndex::of(&state.payments.holds),
            incoming_index: state
                .incoming
                .as_ref()
                .map(|it| IncomingIndex::of(it, &accounts))
                .unwrap_or_default(),
            accounts,
            state,
            records: NewRecords::at(archive_end),
        }
    }
}

impl Books {
    /// The rules by which the next epoch is executed. They are the same in every partition.
    pub fn rules(&self) -> Rules {
        self.state.rules
    }

    pub fn id(&self) -> PartitionId {
        self.state.id
    }

    pub fn placement(&self) -> Placement {
        self.state.placement
    }

    /// The last epoch that has finished here.
    pub fn epoch(&self) -> Epoch {
        self.state.epoch
    }

    /// The digest as of the end of that epoch.
    pub fn digest(&self) -> ExecutionDigest {
        self.state.digest
    }

    /// The settlement time of that epoch, or of the next one once its first pass has run.
    pub fn time(&self) -> Timestamp {
        self.state.time
    }

    /// The account as this replica has it. That may lack acknowledged transfers, unless the replica
    /// has finished the epoch before that of a [barrier](crate::Command::Barrier).
    pub fn account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get(id).map(|row| row.account(&self.state.suspended))
    }

    /// Warms the CPU's cache with these accounts. Fetching them in one tight loop lets the cache
    /// misses overlap.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        self.accounts.prefetch_in_groups(accounts, |_, _| {});
    }

    /// The same for the places of these IDs in the dedup window.
    pub(crate) fn prefetch_ids(&self, ids: impl Iterator<Item = TransferId>) {
        self.state.dedup_window.prefetch(ids);
    }

    pub fn has_caps(&self) -> bool {
        !self.state.caps.is_empty()
    }

    pub fn account_count(&self) -> usize {
        self.accounts.len()
    }

    /// The sum of all balances here, the issuer's included. It visits every account.
    pub fn net_position(&self) -> i128 {
        let pages: Vec<_> = self.accounts.share().into_pages().collect();
        let rows = pages.iter().flat_map(|page| page.iter());
        self.state.positions.issuer + rows.map(|row| i128::from(row.balance.0)).sum::<i128>()
    }

    /// The ID's decision, if that is a plain transfer's and lies at or after
    /// [`Self::dedup_window_start`] in the archive. [`Self::recent_step`] finds any.
    pub fn recent_decision(&self, id: TransferId) -> Option<DecisionNotice> {
        self.state.dedup_window.get(id)
    }

    pub fn dedup_window_start(&self) -> ArchiveOffset {
        self.state.dedup_window.since().max(self.state.payments.window_start())
    }

    /// Where the next record goes.
    pub fn archive_end(&self) -> ArchiveOffset {
        self.records.end()
    }

    /// The latest cut-off that is complete here, or 0. All its postings, and those of earlier ones,
    /// lie below [`Self::archive_end`].
    pub fn closed_cutoff(&self) -> CutoffNumber {
        self.state.positions.closed
    }

    pub fn watermark(&self) -> &Watermark {
        &self.state.watermark
    }

    /// Executes [`Command::Uploaded`](crate::Command::Uploaded).
    pub(crate) fn note_upload(&mut self, uploaded: Uploaded) {
        if self.rules() >= Rules::OBJECT_STORAGE && uploaded.end() <= self.archive_end() {
            self.state.watermark.raise(uploaded);
        }
    }
}
