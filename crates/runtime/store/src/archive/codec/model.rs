//! What a block has said so far, from which `fields` implies the rest. Both directions build the same.

use ledger::encoding::Sink;

/// How many members' lists are followed at once. Two that share a place merely cost some bytes.
const LISTS: usize = 512;

/// A place in the block, or in one of the model's tables. No block has this many bytes.
pub type Place = u16;
pub const NONE: Place = Place::MAX;

pub struct Model {
    /// The block's offset.
    pub start: u64,
    pub payments: Vec<Payment>,
    /// There is room for at least one more than have been seen.
    pub accounts: Vec<Account>,
    pub account_count: Place,
    pub time: Clock,
    pub cutoff: Clock,
    /// Whether the last new ID was time-ordered.
    pub has_stamps: bool,
    /// Where the last new reference is.
    pub last_text: Option<usize>,
    lists: Box<[List; LISTS]>,
    last_list: usize,
    /// Where each item or index record is, and its list's root before it.
    roots: Vec<[Place; 2]>,
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub id: [u64; 2],
    pub amount: u64,
    /// The debit's account, and the credit's.
    pub parties: [Place; 2],
    pub text: Place,
}

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub number: u64,
    /// These two are known if the block has its last record.
    pub balance: i64,
    pub member: u32,
    pub last: Place,
}

/// A number that most records repeat, with its bytes.
#[derive(Clone, Copy)]
pub struct Clock {
    pub value: u64,
    pub word: u64,
    pub len: usize,
}

/// A member's feed, or its list of declines.
#[derive(Clone, Copy, Default)]
struct List {
    /// No member's is zero.
    key: u32,
    /// The feed's checksum.
    mark: u32,
    root: Place,
}

impl Model {
    pub fn new(start: u64) -> Self {
        let zero = Clock { value: 0, word: 0, len: 1 };
        Self {
            start,
            payments: Vec::with_capacity(512),
            accounts: vec![Account::default(); 384],
            account_count: 0,
            time: zero,
            cutoff: zero,
            has_stamps: false,
            last_text: None,
            lists: Box::new([List::default(); LISTS]),
            last_list: 0,
            roots: Vec::with_capacity(512),
        }
    }

    /// Puts the account after the last, and counts it if it is new.
    #[inline(always)]
    pub fn add_account(&mut self, number: u64, is_new: bool) {
        let count = usize::from(self.account_count);
        if count + 1 >= self.accounts.len() {
            self.make_room_for_accounts();
        }
        (self.accounts[count].number, self.accounts[count].last) = (number, NONE);
        self.account_count = self.account_count.wrapping_add(is_new.into());
    }

    #[cold]
    fn make_room_for_accounts(&mut self) {
        self.accounts.resize(2 * self.accounts.len(), Account::default());
    }

    /// Makes the record an item of this list, which becomes the last. Returns whether its checksum is known.
    #[inline(always)]
    pub fn add_item(&mut self, key: u32, record: Place) -> bool {
        self.last_list = key as usize % LISTS;
        let list = &mut self.lists[self.last_list];
        let is_known = std::mem::replace(&mut list.key, key) == key;
        let root = std::mem::replace(&mut list.root, self.roots.len() as Place);
        self.roots.push([record, if is_known { root } else { NONE }]);
        is_known
    }

    /// Makes an index record the root of the last list. Fills the end of `distances` with those of the roots that
    /// it replaces, and returns how many the block has.
    pub fn replace_roots(&mut self, record: Place, distances: &mut [u64]) -> usize {
        let (list, mut known) = (&mut self.lists[self.last_list], 0);
        for distance in distances.iter_mut().rev() {
            let Some(&[child, before]) = self.roots.get(usize::from(list.root)) else { break };
            (*distance, list.root, known) = (record.wrapping_sub(child).into(), before, known + 1);
        }
        let before = if known == distances.len() { list.root } else { NONE };
        list.root = self.roots.len() as Place;
        self.roots.push([record, before]);
        known
    }

    #[inline(always)]
    pub fn set_mark(&mut self, mark: u32) {
        self.lists[self.last_list % LISTS].mark = mark;
    }

    /// The checksum of the last list after a posting with these fields.
    #[inline(always)]
    pub fn next_mark(&mut self, words: [u64; 5]) -> u32 {
        let mark = &mut self.lists[self.last_list % LISTS].mark;
        let mut hasher = crc32fast::Hasher::new_with_initial(*mark);
        hasher.update(words.map(u64::to_le_bytes).as_flattened());
        *mark = hasher.finalize();
        *mark
    }
}

impl Clock {
    #[cold]
    pub fn advance(&mut self, step: u64) {
        self.value = self.value.wrapping_add(step);
        self.number(self.value);
    }
}

/// It keeps only the last word, which is all of any number that is a time or counts cut-offs.
impl Sink for Clock {
    fn byte(&mut self, byte: u8) {
        self.word(byte.into(), 1);
    }

    fn word(&mut self, word: u64, len: usize) {
        (self.word, self.len) = (word, len);
    }
}
