//! Four partitions with their channels carried by hand, so that a scenario can stop a transfer half
//! way.

use meridian_ledger::{
    AccountId, AdminAction, AdminOp, ArchiveLookup, ArchiveOffset, AuditAction, AuditLog, Balance,
    CallRef, Change, CheckpointImage, Command, CutoffNumber, Decision, Event, Foresight,
    MissingHalf, Opening, OpeningResult, Outcome, Partition, PartitionId, Placement, Posting,
    Reads, Record, Refusal, Request, Transfer, TransferId, VerifyId, VerifyImage,
};

/// Few enough that a scenario soon leaves a decision to the archive alone.
const RECALL: usize = 2;

pub struct Bank {
    placement: Placement,
    partitions: Vec<Partition>,
    archives: Vec<Vec<Record>>,
    leaders: Vec<Leader>,
    pub balances_read: Vec<(&'static str, i64)>,
    rulings: Vec<Decision>,
    opened: Vec<OpeningResult>,
}

/// What a partition's leader has in its memory alone.
struct Leader {
    foresight: Foresight,
    reads: Reads<&'static str>,
    /// Logged, and not yet committed.
    log: Vec<Command>,
    /// How many messages it has taken from each channel.
    taken: Vec<u64>,
}

impl Leader {
    fn of(partition: &Partition) -> Self {
        let taken = (0..4).map(|other| partition.channel(PartitionId(other)).received()).collect();
        Self {
            foresight: Foresight::new(partition),
            reads: Reads::default(),
            log: vec![Command::Barrier],
            taken,
        }
    }
}

pub fn transfer(id: u128, debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer::new(TransferId(id), account(debit), account(credit), amount.try_into().unwrap())
        .unwrap()
}

pub fn account(number: u64) -> AccountId {
    number.try_into().unwrap()
}

fn request(transfer: Transfer) -> Request {
    Request { transfer, origin: CallRef(0) }
}

impl Bank {
    /// Accounts 1, 2 and so on, each with its balance and limit, and each of the member with its
    /// number. Accounts 1 to 3 lie in different partitions.
    pub fn with(accounts: &[(i64, u64)]) -> Self {
        let placements =
            (0..).map(|key| Placement { key: [key; 16], partitions: 4.try_into().unwrap() });
        let apart = |it: &Placement| {
            [(1, 2), (1, 3), (2, 3)]
                .iter()
                .all(|&(a, b)| it.of_account(account(a)) != it.of_account(account(b)))
        };
        let placement = placements.into_iter().find(apart).unwrap();
        let mut bank = Self {
            placement,
            partitions: placement
                .all()
                .map(|id| Partition::with_dedup_window(id, placement, RECALL))
                .collect(),
            archives: vec![Vec::new(); 4],
            leaders: Vec::new(),
            balances_read: Vec::new(),
            rulings: Vec::new(),
            opened: Vec::new(),
        };
        bank.elect_all();
        for (number, &(balance, limit)) in (1..).zip(accounts) {
            assert_eq!(bank.open(number, balance, limit), OpeningResult::Opened);
        }
        bank
    }

    pub fn open(&mut self, number: u64, balance: i64, limit: u64) -> OpeningResult {
        let opening = Opening::new(
            account(number),
            number.try_into().unwrap(),
            Balance(balance),
            limit.try_into().unwrap(),
        );
        self.apply(
            self.placement.of_account(account(number)),
            Command::Open(CallRef(0), vec![opening.unwrap()], Default::default()),
        );
        self.opened.pop().unwrap()
    }

    /// What the home's archive says of the ID now.
    pub fn look_up(&self, transfer: Transfer) -> ArchiveLookup {
        let home = self.placement.of_id(transfer.id).index();
        let decides = |record: &Record| matches!(record, Record::Decided(it) if it.transfer.id == transfer.id);
        if self.archives[home].iter().any(decides) {
            ArchiveLookup::Decided
        } else {
            ArchiveLookup::AbsentBelow(self.partitions[home].archive_end())
        }
    }

    pub fn claim_with(&mut self, transfer: Transfer, prior: ArchiveLookup) {
        self.apply(self.placement.of_id(transfer.id), Command::Claim(request(transfer), prior));
    }

    pub fn claim(&mut self, transfer: Transfer) {
        self.claim_with(transfer, self.look_up(transfer));
    }

    pub fn reserve(&mut self, transfer: Transfer) {
        self.apply(self.placement.of_account(transfer.debit), Command::Reserve(request(transfer)));
    }

    /// Sends both halves and carries every message, but chases nothing.
    pub fn submit(&mut self, transfer: Transfer) -> Option<Outcome> {
        self.vote_on(transfer);
        self.carry();
        self.outcome(transfer)
    }

    /// Delivers every outbox twice over, until all are empty.
    pub fn carry(&mut self) {
        self.carry_between(|_, _| true);
    }

    /// Likewise, but nothing passes from the second account's partition to the first's.
    pub fn carry_all_but(&mut self, to: u64, from: u64) {
        let cut = (self.partition_of(from), self.partition_of(to));
        self.carry_between(|from, to| (from, to) != cut);
    }

    fn carry_between(&mut self, is_open: impl Fn(PartitionId, PartitionId) -> bool) {
        let all: Vec<_> = self.placement.all().collect();
        for _ in 0..8 {
            for &to in &all {
                for &from in all.iter().filter(|&&from| is_open(from, to)) {
                    self.hand_over(from, to);
                    self.hand_over(from, to);
                }
                self.commit(to);
            }
        }
    }

    /// The account's leader receives all that has been sent to it, and commits none of it.
    pub fn show_votes_to(&mut self, number: u64) {
        let to = self.partition_of(number);
        self.placement.all().for_each(|from| self.hand_over(from, to));
    }

    fn hand_over(&mut self, from: PartitionId, to: PartitionId) {
        let channel = self.partitions[from.index()].channel(to);
        let mut delivery =
            self.partitions[from.index()].delivery(to, channel.acknowledged()..channel.posted());
        let (leader, mut events) = (&mut self.leaders[to.index()], Vec::new());
        // The ledger is given the repeats too, and must drop them itself.
        leader.log.push(Command::Deliver(delivery.clone()));
        leader.taken[from.index()] += delivery.keep_from(leader.taken[from.index()]);
        leader.foresight.take(&delivery, &self.partitions[to.index()], &mut events);
        self.act_on(to, events);
    }

    /// What the old leader had logged is lost.
    pub fn replace_leader_of(&mut self, number: u64) {
        let at = self.partition_of(number).index();
        self.leaders[at] = Leader::of(&self.partitions[at]);
    }

    pub fn has_caught_up(&self, number: u64) -> bool {
        let at = self.partition_of(number).index();
        self.leaders[at].foresight.has_caught_up(&self.partitions[at])
    }

    fn elect_all(&mut self) {
        self.leaders = self.partitions.iter().map(Leader::of).collect();
        self.carry();
    }

    /// A transfer whose ID is at home with its debit, so that both votes take one channel.
    pub fn payment(&self, debit: u64, credit: u64, amount: u64) -> Transfer {
        let mut ids = (u128::from(amount) << 8..).map(|id| transfer(id, debit, credit, amount));
        ids.find(|it| self.placement.of_id(it.id) == self.partition_of(debit)).unwrap()
    }

    /// The first round.
    pub fn vote_on(&mut self, transfer: Transfer) {
        self.claim(transfer);
        self.reserve(transfer);
        self.apply(self.placement.of_account(transfer.credit), Command::Expect(transfer.credit));
    }

    pub fn age_expected_at(&mut self, number: u64) {
        self.apply(self.partition_of(number), Command::AgeExpected);
    }

    pub fn expects(&self, number: u64) -> bool {
        self.partitions[self.partition_of(number).index()].expected().lists(account(number))
    }

    fn partition_of(&self, number: u64) -> PartitionId {
        self.placement.of_account(account(number))
    }

    /// Sends the missing halves until nothing is in flight, and checks that no money was made or
    /// lost.
    pub fn finish(&mut self) {
        for _ in 0..4 {
            self.carry();
            let missing = self
                .partitions
                .iter()
                .flat_map(|it| it.lone_votes().filter_map(|lone| it.missing_half(lone)));
            for half in missing.collect::<Vec<_>>() {
                match half {
                    MissingHalf::Claim(request) => self.claim(request.transfer),
                    MissingHalf::Reserve(request) => self.reserve(request.transfer),
                }
            }
        }
        assert_eq!(self.partitions.iter().map(Partition::work_in_flight).sum::<usize>(), 0);
        assert_eq!(self.partitions.iter().map(Partition::net_position).sum::<i128>(), 0);
    }

    /// Every ruling on the transfer so far must agree.
    pub fn outcome(&self, transfer: Transfer) -> Option<Outcome> {
        let mut outcomes =
            self.rulings.iter().filter(|it| it.transfer == transfer).map(|it| it.outcome);
        let first = outcomes.next();
        assert!(outcomes.all(|outcome| Some(outcome) == first));
        first
    }

    pub fn balance(&self, number: u64) -> i64 {
        self.partitions[self.placement.of_account(account(number)).index()]
            .account(account(number))
            .unwrap()
            .balance
            .0
    }

    pub fn begin_read(&mut self, name: &'static str, number: u64) {
        let at = self.placement.of_account(account(number)).index();
        let Leader { reads, foresight, .. } = &mut self.leaders[at];
        reads.begin(&self.partitions[at], foresight, account(number), name, |name, account| {
            self.balances_read.push((name, account.unwrap().balance.0));
        });
    }

    /// Each change to the account, with the balance after it.
    pub fn statement(&self, number: u64) -> Vec<(i64, i64)> {
        let postings = self.archives.iter().flatten().filter_map(|record| match *record {
            Record::Posted(Posting { account, change, balance, .. }) if account.get() == number => {
                Some((change, balance.0))
            }
            _ => None,
        });
        postings.collect()
    }

    pub fn order(&mut self, id: u128, action: AdminAction) {
        self.apply(
            AuditLog::ADMIN_PARTITION,
            Command::AdminOp(CallRef(0), AdminOp::new(TransferId(id), action).into()),
        );
    }

    /// Orders it, carries every message, and returns its refusal if any.
    pub fn change(&mut self, id: u128, change: Change) -> Option<Refusal> {
        self.order(id, AdminAction::Change(change));
        self.carry();
        self.refusal(id).unwrap_or_else(|| panic!("the order to {change} is unfinished"))
    }

    /// `None` while the change is unfinished.
    pub fn refusal(&self, id: u128) -> Option<Option<Refusal>> {
        match self.register().outcome(TransferId(id)) {
            Some((AuditAction::Changed { refusal, .. }, _)) => Some(refusal),
            _ => None,
        }
    }

    /// Each member's, once the cut-off is finished.
    pub fn positions(&self, cutoff: u64) -> Option<Vec<i128>> {
        let cutoff = self.register().cutoff(Some(CutoffNumber(cutoff)))?;
        assert_eq!(cutoff.total, 0);
        Some(cutoff.positions.values().map(|position| position.balance).collect())
    }

    fn register(&self) -> &AuditLog {
        self.partitions[AuditLog::ADMIN_PARTITION.index()].audit_log()
    }

    pub fn inspect(&mut self, id: u64) {
        self.apply(AuditLog::ADMIN_PARTITION, Command::Verify(VerifyId(id)));
    }

    pub fn take_samples(&mut self) -> Vec<VerifyImage> {
        self.partitions.iter_mut().filter_map(|it| Some(*it.take_verify_image()?)).collect()
    }

    pub fn archive(&self, partition: PartitionId) -> Vec<Record> {
        self.archives[partition.index()].clone()
    }

    pub fn images(&self) -> Vec<CheckpointImage> {
        self.partitions.iter().map(Partition::image).collect()
    }

    /// Replaces every partition with what its checkpoint holds.
    pub fn restore(&mut self, images: Vec<CheckpointImage>) {
        for (partition, image) in self.partitions.iter_mut().zip(images) {
            let mut bytes = Vec::new();
            image.write_to(&mut bytes).unwrap();
            *partition = Partition::read_from(&mut &bytes[..]).unwrap();
        }
        self.elect_all();
    }

    fn apply(&mut self, id: PartitionId, command: Command) {
        self.leaders[id.index()].log.push(command);
        self.commit(id);
    }

    fn act_on(&mut self, id: PartitionId, events: Vec<Event>) {
        for event in events {
            match event {
                Event::Decided { notice, .. } => self.rulings.push(notice.decision),
                Event::Opened(_, results) => self.opened.extend(results),
                Event::DebitEnded(ended) => {
                    self.leaders[id.index()].reads.follow(&ended, |name, account| {
                        self.balances_read.push((name, account.unwrap().balance.0));
                    })
                }
                Event::Lone(_) | Event::Late(_) | Event::AdminOpFinished { .. } => {}
            }
        }
    }

    fn commit(&mut self, id: PartitionId) {
        let (at, mut events) = (id.index(), Vec::new());
        self.leaders[at]
            .log
            .drain(..)
            .for_each(|command| self.partitions[at].apply(command, &mut events));
        self.leaders[at].foresight.follow(&self.partitions[at], &mut events);
        self.act_on(id, events);
        let Some(batch) = self.partitions[at].take_records() else { return };
        let mut offset = 0;
        while offset < batch.bytes.len() {
            let (record, len) = Record::decode(
                &batch.bytes[offset..],
                ArchiveOffset(batch.start.0 + offset as u64),
            )
            .unwrap();
            self.archives[at].push(record);
            offset += len;
        }
    }
}
