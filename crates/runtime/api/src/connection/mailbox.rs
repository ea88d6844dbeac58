//! How the node's answers, and the wake-ups of requests, reach the job that serves their connection.
//!
//! The job is woken once, however much arrives before it runs. Admission control bounds the answers.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Wake, Waker};

use framing::StreamId;

use crate::backend::Answer;

#[derive(Debug, Default)]
pub(crate) struct Mailbox(Mutex<Contents>);

#[derive(Debug, Default)]
struct Contents {
    mail: Mail,
    job: Option<Waker>,
}

#[derive(Debug, Default)]
pub(super) struct Mail {
    pub answers: Vec<(StreamId, Answer)>,
    pub woken: Vec<StreamId>,
}

/// One request's place in its connection's mailbox.
#[derive(Clone, Debug)]
pub(crate) struct Address {
    mailbox: Arc<Mailbox>,
    pub stream: StreamId,
}

impl Mailbox {
    pub(super) fn address(self: &Arc<Self>, stream: StreamId) -> Address {
        Address { mailbox: self.clone(), stream }
    }

    /// Exchanges what has arrived for `empty`, and has `job` woken when more does.
    pub(super) fn take(&self, empty: &mut Mail, job: &Waker) {
        /// No budget pays for spare room in these lists.
        const KEPT_MAX: usize = 32;
        empty.answers.shrink_to(KEPT_MAX);
        empty.woken.shrink_to(KEPT_MAX);
        let mut contents = self.lock();
        std::mem::swap(&mut contents.mail, empty);
        contents.job.get_or_insert_with(|| job.clone()).clone_from(job);
    }

    pub(super) fn wake_all(&self, streams: &[StreamId]) {
        self.post(|mail| mail.woken.extend(streams));
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let Contents { mail, job } = &mut *self.lock();
        if mail.answers.is_empty() && mail.woken.is_empty() {
            job.iter().for_each(Waker::wake_by_ref);
        }
        add(mail);
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Address {
    pub fn send(&self, answer: Answer) {
        self.mailbox.post(|mail| mail.answers.push((self.stream, answer)));
    }

    pub fn into_waker(self) -> Waker {
        Arc::new(self).into()
    }
}

impl Wake for Address {
    fn wake(self: Arc<Self>) {
        self.mailbox.post(|mail| mail.woken.push(self.stream));
    }
}
