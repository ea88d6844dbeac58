//! A value with its check value, so that a bit that flips while it waits gives no wrong answer.

use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::check_value_of;

/// A value that waits in this node's memory. It cannot be read without being compared with its check value,
/// and a mismatch stops the process.
#[derive(Clone, Copy, Debug)]
pub struct Sealed<T> {
    value: T,
    check: u64,
}

impl<T: Serialize> Sealed<T> {
    pub fn open(self) -> T {
        self.check();
        self.value
    }

    /// The value has no protection while `change` runs.
    pub fn change<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        self.check();
        let result = change(&mut self.value);
        self.check = check_value_of(&self.value);
        result
    }

    /// For a choice that a corrupt value cannot make harmful, because the value is opened later.
    pub fn unchecked(&self) -> &T {
        &self.value
    }

    /// It stands for the value in the check value of what holds it, which then need not read all of it.
    pub fn check_value(&self) -> u64 {
        self.check
    }

    /// Lets a test change the value as bad memory would.
    pub fn corrupt(&mut self) -> &mut T {
        &mut self.value
    }

    fn check(&self) {
        assert!(
            self.check == check_value_of(&self.value),
            "this node's memory is corrupt; see \"When a node halts\" in docs/runbook.md"
        );
    }
}

impl<T: Serialize> From<T> for Sealed<T> {
    fn from(value: T) -> Self {
        Self { check: check_value_of(&value), value }
    }
}

impl<T: Serialize> Deref for Sealed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.check();
        &self.value
    }
}

/// It is encoded as its value alone, and a value that has changed is not stored.
impl<T: Serialize> Serialize for Sealed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de> + Serialize> Deserialize<'de> for Sealed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::from)
    }
}

impl<T: Serialize + PartialEq> PartialEq<T> for Sealed<T> {
    fn eq(&self, other: &T) -> bool {
        **self == *other
    }
}
