//! Giving every store a copy of an object, from a segment or from another store.
//!
//! Both are idempotent, and several nodes may do them at once, because all write the same bytes.
//!
//! Invariant: a copy counts only once it has been read back whole, and found equal.

use std::time::Instant;

use bytes::Bytes;
use futures_util::future::join_all;
use object_store::PutMode;

use crate::{Backend, CONTENT_LEN, Error, Fault, Name, Stores};

/// What each store has under one name.
type Copies = Vec<Result<Bytes, Fault>>;

impl Stores {
    /// Seals a whole segment, and succeeds once every store has been seen to hold it.
    ///
    /// No object is written unless every store answers. One that is silent may hold other bytes under
    /// this name, and a read would then depend on which store it asked.
    pub fn upload(&self, name: Name, segment: &[u8]) -> Result<(), Error> {
        let result = self.seal_and_spread(name, segment);
        *self.failed_upload.lock() = result.clone().err().map(|error| (Instant::now(), error));
        result
    }

    fn seal_and_spread(&self, name: Name, segment: &[u8]) -> Result<(), Error> {
        let copies = self.ask_all(async |backend| {
            backend.claim(&self.key.fingerprint(), self.deadlines.bulk).await?;
            self.copy_in(backend, name).await
        });
        let answered = copies.iter().map(|copy| match copy {
            Ok(_) | Err(Fault::Missing | Fault::Damaged) => Ok(()),
            Err(fault) => Err(fault.clone()),
        });
        self.require_all(name, answered.collect())?;
        self.spread(name, &self.key.cipher(name).seal(segment), copies).map(drop)
    }

    /// Reads every store's copy whole, and replaces those that are missing or damaged with an intact
    /// one, or else with one made of their intact blocks. Returns how many it replaced.
    pub fn mend(&self, name: Name) -> Result<usize, Error> {
        let cipher = self.key.cipher(name);
        // A store that is full or read-only must still do as a source, so only an unlabelled one is claimed here.
        let copies = self.ask_all(async |backend| {
            let (fingerprint, deadline) = (self.key.fingerprint(), self.deadlines.bulk);
            match self.unless_dead(backend, backend.check_label(&fingerprint, deadline)).await {
                Err(Fault::Missing) => backend.claim(&fingerprint, deadline).await?,
                checked => checked?,
            }
            self.copy_in(backend, name).await
        });
        let is_intact = |copy: &&Bytes| cipher.open(&(0..CONTENT_LEN), copy).is_ok();
        let intact = copies.iter().flatten().find(is_intact).cloned();
        match intact.or_else(|| cipher.piece_together(copies.iter().flatten())) {
            Some(object) => self.spread(name, &object, copies),
            None => {
                let faults = copies.into_iter().map(|copy| copy.and(Err::<(), _>(Fault::Damaged)));
                Err(self.error(name, faults.collect()))
            }
        }
    }

    fn spread(&self, name: Name, object: &Bytes, copies: Copies) -> Result<usize, Error> {
        let cipher = self.key.cipher(name);
        let states: Vec<_> = copies.into_iter().map(|it| cipher.compare(&it?, object)).collect();
        if states.contains(&Err(Fault::Conflict)) {
            return Err(self.error(name, states));
        }
        let lacking = states.iter().filter(|state| state.is_err()).count();
        let writes = self.backends.iter().zip(states).map(async |(backend, state)| match state {
            Err(Fault::Missing) => self.write(backend, name, object, PutMode::Create).await,
            Err(Fault::Damaged) => self.write(backend, name, object, PutMode::Overwrite).await,
            Ok(()) => backend.sync(name, self.deadlines.bulk).await,
            other => other,
        });
        self.require_all(name, self.wait_for(join_all(writes))).map(|()| lacking)
    }

    async fn write(
        &self,
        backend: &Backend,
        name: Name,
        object: &Bytes,
        mode: PutMode,
    ) -> Result<(), Fault> {
        backend.claim(&self.key.fingerprint(), self.deadlines.bulk).await?;
        backend.put(name.path(), object.clone(), mode, self.deadlines.bulk).await?;
        let found = backend.get_whole(name, self.deadlines.bulk).await?;
        self.key.cipher(name).compare(&found, object)
    }
}
