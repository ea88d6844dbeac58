//! A member's position, its accounts and its declines, and its changes to its own accounts.

use model::{
    AccountId, Confirmation, HoldSide, LivePosition, MemberId, MemberList, TimeSpan, Timestamp,
};
use service::{
    AccountList, Call, Cursor, DeclineList, HoldList, MemberCall, MemberReply, PAGE_MAX, Reply,
};
use uuid::Uuid;

use crate::{Client, ReadError};

/// The account is as the member asked.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct OwnChangeAnswer {
    /// Whether it was so already, perhaps by an attempt whose reply was lost.
    pub replayed: bool,
    /// The revision that a block or an unblock has made.
    pub block_revision: Option<u32>,
    /// Whether the ledger's standby has it, if it is a restriction and there is one. If not, a promotion
    /// could lose it, so send it again later.
    pub saved_at_standby: Option<bool>,
}

impl Client {
    /// Reads a member's status and the sums over its accounts at one instant, and the ledger's time then.
    pub async fn position(&self, member: MemberId) -> Result<(LivePosition, Timestamp), ReadError> {
        let accept = |reply| match reply {
            MemberReply::Position(sums, time) => Some((sums, time)),
            _ => None,
        };
        self.call_for(member, MemberCall::Position, accept).await
    }

    /// Reads every member's position at one instant. It is for operators only.
    pub async fn members(&self) -> Result<MemberList, ReadError> {
        let accept = |reply| if let Reply::Members(list) = reply { Some(*list) } else { None };
        self.query(Call::ListMembers, accept).await
    }

    /// Fetches one page of a member's accounts. The first has the default cursor.
    pub async fn accounts(
        &self,
        member: MemberId,
        after: Cursor,
    ) -> Result<AccountList, ReadError> {
        let accept = |it| if let MemberReply::Accounts(list) = it { Some(list) } else { None };
        self.call_for(member, MemberCall::Accounts { after, limit: PAGE_MAX }, accept).await
    }

    /// Fetches one page of the declined payments that would have debited a member, oldest first.
    pub async fn declines(
        &self,
        member: MemberId,
        span: TimeSpan,
        after: Cursor,
    ) -> Result<DeclineList, ReadError> {
        let accept = |it| if let MemberReply::Declines(list) = it { Some(list) } else { None };
        self.call_for(member, MemberCall::Declines { span, after, limit: PAGE_MAX }, accept).await
    }

    /// Fetches one page of a member's open holds. One that is open throughout the pages is in them once.
    pub async fn holds(
        &self,
        member: MemberId,
        side: HoldSide,
        after: Cursor,
    ) -> Result<HoldList, ReadError> {
        let accept = |it| if let MemberReply::Holds(list) = it { Some(list) } else { None };
        self.call_for(member, MemberCall::Holds { side, after, limit: PAGE_MAX }, accept).await
    }

    /// Opens an account with no money and no overdraft, within the member's quota.
    pub async fn open_own(
        &self,
        member: MemberId,
        account: AccountId,
    ) -> Result<OwnChangeAnswer, ReadError> {
        self.call_for(member, MemberCall::Open(account), changed).await
    }

    /// Blocks an account. Pass the `block_revision` that you last read, unless the block is wanted
    /// whatever has happened since. A late copy of this call could then undo a newer unblock.
    pub async fn block_own(
        &self,
        member: MemberId,
        account: AccountId,
        block_revision: Option<u32>,
    ) -> Result<OwnChangeAnswer, ReadError> {
        self.call_for(member, MemberCall::Block(account, block_revision), changed).await
    }

    /// Lifts the member's block that has this revision. An operator's block stays.
    ///
    /// `ledger` is the one in which you read the revision. Store the two together: after a loss, the same
    /// revision can name a newer block, so the call fails in any other ledger.
    pub async fn unblock_own(
        &self,
        member: MemberId,
        account: AccountId,
        block_revision: u32,
        ledger: Uuid,
    ) -> Result<OwnChangeAnswer, ReadError> {
        let call = MemberCall::Unblock(account, block_revision);
        self.pinned_to(ledger).call_for(member, call, changed).await
    }

    /// After a loss, says that the lost blocks have been repeated in `ledger`, so that payments can go on. A
    /// member may confirm only its own. Returns false if that was confirmed already, or nothing is paused.
    pub async fn confirm_blocks(
        &self,
        confirmation: Confirmation,
        ledger: Uuid,
    ) -> Result<bool, ReadError> {
        let accept = |reply| if let Reply::Member(reply) = reply { changed(*reply) } else { None };
        let answer =
            self.pinned_to(ledger).query(Call::ConfirmBlocks(confirmation), accept).await?;
        Ok(!answer.replayed)
    }

    async fn call_for<T>(
        &self,
        member: MemberId,
        call: MemberCall,
        accept: impl Fn(MemberReply) -> Option<T>,
    ) -> Result<T, ReadError> {
        let accept = |it| if let Reply::Member(reply) = it { accept(*reply) } else { None };
        self.query(Call::Member(member, call.into()), accept).await
    }
}

fn changed(reply: MemberReply) -> Option<OwnChangeAnswer> {
    let MemberReply::Changed { replayed, block_revision, saved_at_standby } = reply else {
        return None;
    };
    Some(OwnChangeAnswer { replayed, block_revision, saved_at_standby })
}
