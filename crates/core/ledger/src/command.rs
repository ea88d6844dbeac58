//! A partition's inputs and outputs: the entries of its log, and the events that it gives to the
//! node.

use std::fmt;

use model::encoding::{Decoder, encode};
use model::{
    AdminOp, Approval, ArchiveOffset, Attribution, Confirmation, CutTag, Decision, KeyedStep,
    LivePosition, MemberId, MemberList, Note, Opening, OpeningBatch, OpeningResult, PausedSide,
    ProposalAnswer, ProposalStep, StepDecision, Timestamp, TransferId, UnknownFormat, Upgrade,
    VerifyId,
};
use serde::{Deserialize, Serialize};

use crate::cache::prefetch;
use crate::request::rows::Rows;
use crate::{
    CallRef, Epoch, OwnBlock, OwnChange, OwnOpening, Receipt, RecentOutcome, Request, StepRequest,
    Uploaded,
};

/// One entry of a partition's log.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Entry {
    /// Epochs rise strictly within a log. The epochs that a log skips are empty for its partition.
    pub epoch: Epoch,
    /// The leader's time when it logged the entry. It may be earlier than the previous entry's.
    pub time: Timestamp,
    pub commands: Vec<Command>,
    /// The receipts of earlier epochs. They continue from the last receipt in the log, with no gap.
    pub receipts: Vec<Receipt>,
}

/// In a packed entry, what a command that is no plain transfer begins with. The others begin with their
/// place in [`PACKED_COMMANDS`].
const OTHER_COMMAND: u8 = u8::MAX;
/// What the derived encoding of a [`Command::Step`] begins with.
const STEP: u8 = 8;
/// Added to that place if the row is compared with zeros, and not with the row before it. Lists of commands
/// that were packed apart can so be joined.
const FRESH_ROW: u8 = 16;
const PACKED_COMMANDS: [fn(Request) -> Command; 4] =
    [Command::Transfer, Command::Chained, Command::Ordered, Command::ChainedOrdered];

impl Entry {
    /// Appends the entry as a log holds it: its plain transfers as `Rows`, and the rest as postcard.
    pub fn pack(&self, bytes: &mut Vec<u8>) {
        self.pack_after(0, [].into_iter(), bytes)
    }

    /// The same, with `len` further commands before its own. Each piece comes from [`Command::pack_all`].
    pub fn pack_after<'a>(
        &self,
        len: usize,
        pieces: impl Iterator<Item = &'a [u8]> + Clone,
        bytes: &mut Vec<u8>,
    ) {
        let Self { epoch, time, commands, receipts } = self;
        let receipt_bytes: usize = receipts.iter().map(Receipt::len_in_bytes).sum();
        let packed_bytes: usize = pieces.clone().map(<[u8]>::len).sum();
        bytes.reserve(32 + packed_bytes + commands.len() * size_of::<Request>() + receipt_bytes);
        encode(&(epoch, time, len + commands.len()), bytes);
        pieces.for_each(|piece| bytes.extend_from_slice(piece));
        pack_commands(commands, len > 0, bytes);
        encode(receipts, bytes);
    }

    pub fn unpack(bytes: &[u8]) -> Result<Self, UnknownFormat> {
        Self::unpack_into(bytes, &mut SpareSteps::default())
    }

    /// The same, but it puts its steps into the spare boxes for as long as there are any.
    pub fn unpack_into(bytes: &[u8], spare: &mut SpareSteps) -> Result<Self, UnknownFormat> {
        Self::read(0, 0, bytes, spare).map(|(_, entry)| entry)
    }

    /// The reverse of [`Self::pack_after`], given how many bytes the pieces have. It returns those unread.
    pub fn unpack_after(
        len: usize,
        packed_bytes: usize,
        bytes: &[u8],
    ) -> Result<(&[u8], Self), UnknownFormat> {
        Self::read(len, packed_bytes, bytes, &mut SpareSteps::default())
    }

    fn read<'a>(
        len: usize,
        packed_bytes: usize,
        bytes: &'a [u8],
        spare: &mut SpareSteps,
    ) -> Result<(&'a [u8], Self), UnknownFormat> {
        let mut decoder = Decoder(bytes);
        let (epoch, time) = decoder.take()?;
        let mut read = || {
            let own = decoder.list_len()?.checked_sub(len)?;
            Some((decoder.bytes(packed_bytes)?, unpack_commands(own, &mut decoder, spare)?))
        };
        let (pieces, commands) =
            read().ok_or_else(|| UnknownFormat("an entry's command".into()))?;
        Ok((pieces, Self { epoch, time, commands, receipts: decoder.last()? }))
    }
}

impl Command {
    /// Packs the commands as a piece of an entry, which any other piece may precede.
    pub fn pack_all(commands: &[Self], bytes: &mut Vec<u8>) {
        pack_commands(commands, true, bytes)
    }

    pub fn unpack_all(len: usize, bytes: &[u8]) -> Option<Vec<Self>> {
        let mut decoder = Decoder(bytes);
        let commands = (len <= bytes.len())
            .then(|| unpack_commands(len, &mut decoder, &mut SpareSteps::default()))?;
        commands.filter(|_| decoder.0.is_empty())
    }
}

fn pack_commands(commands: &[Command], mut follows_others: bool, bytes: &mut Vec<u8>) {
    let mut rows = Rows::default();
    for command in commands {
        let (kind, request) = match command {
            Command::Transfer(request) => (0, request),
            Command::Chained(request) => (1, request),
            Command::Ordered(request) => (2, request),
            Command::ChainedOrdered(request) => (3, request),
            Command::Step(request) => {
                bytes.extend([OTHER_COMMAND, STEP]);
                request.write(bytes);
                continue;
            }
            other => {
                encode(&(OTHER_COMMAND, other), bytes);
                continue;
            }
        };
        bytes.push(kind + FRESH_ROW * u8::from(std::mem::take(&mut follows_others)));
        rows.write_request(request, bytes);
    }
}

fn unpack_commands(
    len: usize,
    decoder: &mut Decoder,
    spare: &mut SpareSteps,
) -> Option<Vec<Command>> {
    let (mut commands, mut rows) = (Vec::with_capacity(len), Rows::default());
    for _ in 0..len {
        let other = match decoder.word(1)? as u8 {
            // This builds the usual command in its place, where `push` would copy it from the stack.
            0 => {
                let request = rows.read_request(decoder)?;
                commands.extend(std::iter::once_with(move || Command::Transfer(request)));
                continue;
            }
            OTHER_COMMAND if decoder.skip(STEP) => {
                Command::Step(spare.boxed(StepRequest::read(decoder)?))
            }
            OTHER_COMMAND => decoder.take().ok()?,
            kind => {
                if kind & FRESH_ROW != 0 {
                    rows = Rows::default();
                }
                PACKED_COMMANDS.get(usize::from(kind & !FRESH_ROW))?(rows.read_request(decoder)?)
            }
        };
        commands.push(other);
    }
    Some(commands)
}

/// The boxes of steps that have been executed, for the steps of later entries.
///
/// The allocator would have to follow its list of free blocks through memory that has left the cache, and would wait
/// at each of them. Here the next boxes are known, and can be fetched ahead.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "the boxes are what it keeps")]
pub struct SpareSteps(Vec<Box<StepRequest>>);

impl SpareSteps {
    /// That is more than an entry has at any rate that the ledger can keep up.
    const LEN_MAX: usize = 512;
    const FETCHED_AHEAD: usize = 3;

    pub(crate) fn keep(&mut self, command: Command) {
        if let Command::Step(step) = command
            && self.0.len() < Self::LEN_MAX
        {
            self.0.push(step);
        }
    }

    #[inline]
    fn boxed(&mut self, step: StepRequest) -> Box<StepRequest> {
        let Some(mut spare) = self.0.pop() else { return step.into() };
        if let Some(later) = self.0.iter().rev().nth(Self::FETCHED_AHEAD) {
            prefetch::<StepRequest>(later);
        }
        *spare = step;
        spare
    }
}

impl fmt::Debug for SpareSteps {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} spare steps", self.0.len())
    }
}

/// A command may be lost, delayed or duplicated on its way into the log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Command {
    /// A transfer that debits an account of this partition.
    Transfer(Request),
    /// A transfer that must not overtake the one before it in the entry. If that one stays
    /// undecided, so does this one.
    Chained(Request),
    /// Has no effect. A gateway logs one to learn an epoch that began after its reads arrived.
    Barrier(CallRef),
    /// Opens accounts that belong to this partition.
    Open(CallRef, Vec<Opening>, OpeningBatch),
    /// A [`Self::LookedUpOp`] without a lookup, as earlier releases logged it. A funding whose ID has not
    /// been reserved still takes this form, and stays undecided from [`Rules::OVERSIGHT`](crate::Rules::OVERSIGHT) on.
    AdminOp(CallRef, Box<AdminOp>),
    /// Asks the admin partition to start a verification: see [`crate::VerifyImage`].
    Verify(VerifyId),
    /// Asks the admin partition to start a backup cut: see [`crate::BackupCut`].
    Cut(CutTag),
    /// Asks the admin partition to switch every partition to later [`Rules`](crate::Rules).
    Upgrade(Box<Upgrade>),
    /// A step of a payment that debits an account of this partition. It is boxed, so that a plain
    /// transfer's command stays small.
    Step(Box<StepRequest>),
    /// A step that must not overtake the transfer or step before it. A post or a void does all the
    /// same, because holds are ended first.
    ChainedStep(Box<StepRequest>),
    /// Ends up to this many of the partition's overdue holds, the earliest first.
    Expire(u8),
    /// Asks for a member's live position. Any partition may log it.
    Position(CallRef, MemberId),
    /// Asks the admin partition, which counts the quotas, to open an account for its member.
    OpenOwn(CallRef, OwnOpening),
    /// A member blocks or unblocks one of its accounts in this partition.
    BlockOwn(CallRef, OwnBlock),
    /// A transfer of an ordered batch, which may debit an account of any partition, and spend what the
    /// ordered transfers before it in the entry have brought in. Before rules 3 it stays undecided.
    Ordered(Request),
    /// The same, if it must not overtake the transfer before it.
    ChainedOrdered(Request),
    /// Raises this partition's [`Watermark`](crate::Watermark) by one segment.
    Uploaded(Box<Uploaded>),
    /// Submits an admin operation to the admin partition. The offset is as [`Request::absent_below`].
    LookedUpOp(CallRef, Box<AdminOp>, ArchiveOffset),
    /// Likewise for a note.
    Note(CallRef, Box<Note>, ArchiveOffset),
    /// Asks the admin partition to take a step of a proposal.
    Proposal(CallRef, Box<(Attribution, ProposalStep)>),
    Mandate(Box<Mandate>),
    /// Follows the switch in a new ledger's first entry, and turns the two-person rule on with it.
    BeginWithTwoPerson,
    /// A [`Self::Proposal`] as it is logged from rules 5.
    KeyedProposal(CallRef, Box<KeyedStep>),
    /// From rules 5, a member asks for what it saw was so already. That raises the revision by two.
    RenewOwn(CallRef, OwnBlock),
    /// Asks the admin partition for a [`crate::StandbyCut`]. It changes no state, and displaces no backup's cut.
    StandbyCut(CutTag),
    /// Asks the admin partition to end a part of the pause after a loss.
    ConfirmBlocks(CallRef, Confirmation),
    /// As [`Self::Ordered`], for a pay or a hold. Any other step stays undecided.
    OrderedStep(Box<StepRequest>),
    ChainedOrderedStep(Box<StepRequest>),
    /// Asks the admin partition for every member's live position.
    ListMembers(CallRef),
}

/// The two encodings of a request to move or hold money.
#[derive(Clone, Copy, Debug)]
pub enum PaymentRequest<'a> {
    Plain(&'a Request),
    Step(&'a StepRequest),
}

impl PaymentRequest<'_> {
    pub fn origin(self) -> CallRef {
        match self {
            Self::Plain(request) => request.origin,
            Self::Step(request) => request.origin,
        }
    }

    /// A plain transfer is a payment's first step, without terms.
    pub fn widened(self) -> StepRequest {
        match self {
            Self::Plain(&Request { transfer, origin, absent_below }) => {
                StepRequest { step: transfer.into(), origin, absent_below, basis: None }
            }
            Self::Step(request) => *request,
        }
    }
}

impl Command {
    /// Other crates get neither half alone, because code that forgot the other would pass every test with
    /// plain transfers.
    pub fn payment(&self) -> Option<PaymentRequest<'_>> {
        self.request().map(PaymentRequest::Plain).or_else(|| self.step().map(PaymentRequest::Step))
    }

    pub(crate) fn request(&self) -> Option<&Request> {
        match self {
            Self::Transfer(request) | Self::Chained(request) => Some(request),
            Self::Ordered(request) | Self::ChainedOrdered(request) => Some(request),
            _ => None,
        }
    }

    pub(crate) fn is_ordered(&self) -> bool {
        matches!(self, Self::Ordered(_) | Self::ChainedOrdered(_))
            || matches!(self, Self::OrderedStep(_) | Self::ChainedOrderedStep(_))
    }

    pub(crate) fn is_chained(&self) -> bool {
        matches!(self, Self::Chained(_) | Self::ChainedStep(_))
            || matches!(self, Self::ChainedOrdered(_) | Self::ChainedOrderedStep(_))
    }

    pub(crate) fn step(&self) -> Option<&StepRequest> {
        match self {
            Self::Step(request) | Self::ChainedStep(request) => Some(request),
            Self::OrderedStep(request) | Self::ChainedOrderedStep(request) => Some(request),
            _ => None,
        }
    }

    /// The same request as a row of an ordered batch, which any partition may log.
    pub fn into_ordered(self) -> Self {
        match self {
            Self::Transfer(request) => Self::Ordered(request),
            Self::Chained(request) => Self::ChainedOrdered(request),
            Self::Step(request) => Self::OrderedStep(request),
            Self::ChainedStep(request) => Self::ChainedOrderedStep(request),
            other => other,
        }
    }

    pub fn admin_op(&self) -> Option<(CallRef, &AdminOp, ArchiveOffset)> {
        match self {
            Self::AdminOp(origin, op) => Some((*origin, op, ArchiveOffset(0))),
            Self::LookedUpOp(origin, op, absent_below) => Some((*origin, op, *absent_below)),
            _ => None,
        }
    }

    /// About how much work it is, in transfers.
    pub fn weight(&self) -> usize {
        match self {
            Self::Open(_, openings, _) => 1 + openings.len() / 2,
            _ if let Some(it) = self.step() => 1 + 2 * it.step.payment.legs.as_slice().len(),
            Self::Expire(most) => 1 + 2 * usize::from(*most),
            Self::Position(..) | Self::OpenOwn(..) => 4,
            Self::Proposal(_, asked) => 1 + asked.1.len_in_bytes() / 1024,
            Self::KeyedProposal(_, asked) => 1 + asked.step.len_in_bytes() / 1024,
            _ => 1,
        }
    }
}

/// The answer to a command, for the call that logged it.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Event {
    Decided(CallRef, Decision),
    StepDecided(CallRef, Box<StepDecision>),
    /// The request had no effect in this epoch. The gateway must look its ID up again, and log it
    /// again if the ID is still unused.
    Undecided(CallRef, TransferId, Epoch),
    Opened(CallRef, Vec<OpeningResult>),
    /// The audit log has this under the ID of the admin operation or the note.
    AdminOpFinished(CallRef, Box<RecentOutcome>),
    /// As [`Self::Undecided`].
    AdminOpUndecided(CallRef, Epoch),
    /// The call's commands were barred, in this [`Mandate::round`].
    NeedsApproval(CallRef, u8),
    Proposal(CallRef, Box<ProposalAnswer>),
    /// The position holds no step with a later time than this.
    Position(CallRef, Box<LivePosition>, Timestamp),
    /// With the revision that a block or an unblock was to make.
    ChangedOwn(CallRef, OwnChange, Option<u32>),
    /// The request had no effect, and can have none until that side's blocks are confirmed after a loss.
    Paused(CallRef, TransferId, PausedSide),
    Members(CallRef, Box<MemberList>),
}

/// Says that the entry's commands with this origin are an operator's.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Mandate {
    pub origin: CallRef,
    pub attribution: Attribution,
    /// Whether the call needs an approval while the two-person rule is on.
    pub is_grave: bool,
    /// The gateway has read it from the admin partition, for exactly this call's content.
    pub approval: Option<Approval>,
    /// How often the gateway has been told that an approval is needed. It tells a late
    /// [`Event::NeedsApproval`] from a new one.
    pub round: u8,
}

impl StepRequest {
    /// The command that logs it in the partition of its debit account. A chained one does not overtake
    /// the request before it: see [`Command::Chained`].
    pub fn into_command(self, is_chained: bool) -> Command {
        let Self { step, origin, absent_below, .. } = self;
        let plain = step.as_transfer().map(|transfer| Request { transfer, origin, absent_below });
        match (plain, is_chained) {
            (Some(request), false) => Command::Transfer(request),
            (Some(request), true) => Command::Chained(request),
            (None, false) => Command::Step(self.into()),
            (None, true) => Command::ChainedStep(self.into()),
        }
    }
}
