//! The questions that surveys have put to other nodes, which may outlast the survey that asked.
//!
//! Over a slow or thin link every answer comes after its survey has ended. If it were dropped, the node would
//! never connect. If each survey asked again, the answers would also keep a thin link full. So a node has one
//! question at a time, and its late answer serves the next surveys.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

use crate::spawn;

/// Longer than an attempt to connect takes over the slowest link that can serve.
const LATE_ANSWER_KEPT_FOR: Duration = Duration::from_secs(3);
/// Somebody who answers too slowly ever to finish must not keep the true node from being asked.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// A node's name and address.
type Route = (String, String);

pub(crate) struct Questions<T>(Arc<Mutex<BTreeMap<Route, Question<T>>>>);

enum Question<T> {
    /// When it was asked, and the surveys that have asked for its answer.
    Open(Instant, Vec<mpsc::Sender<T>>),
    AnsweredLate(Instant, T),
}

impl<T> Default for Questions<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + 'static> Questions<T> {
    /// Sends the node's answer to `survey`, if it gives one. `ask` runs on a thread of its own, and only if need be.
    pub fn put(
        &self,
        route: &Route,
        survey: mpsc::Sender<T>,
        ask: impl FnOnce() -> Option<T> + Send + 'static,
    ) {
        let mut all = self.lock();
        all.retain(|_, question| match question {
            Question::Open(at, _) => at.elapsed() < ASK_AGAIN_AFTER,
            Question::AnsweredLate(at, _) => at.elapsed() < LATE_ANSWER_KEPT_FOR,
        });
        match all.get_mut(route) {
            Some(Question::Open(_, surveys)) => surveys.push(survey),
            Some(Question::AnsweredLate(_, answer)) => _ = survey.send(answer.clone()),
            None => {
                let (questions, route, at) = (Self(self.0.clone()), route.clone(), Instant::now());
                all.insert(route.clone(), Question::Open(at, vec![survey]));
                spawn("survey", move || questions.close(route, at, ask()));
            }
        }
    }

    fn close(&self, route: Route, asked_at: Instant, answer: Option<T>) {
        let mut all = self.lock();
        let surveys = match all.get_mut(&route) {
            Some(Question::Open(at, surveys)) if *at == asked_at => std::mem::take(surveys),
            _ => return,
        };
        all.remove(&route);
        let Some(answer) = answer else { return };
        surveys.iter().for_each(|survey| _ = survey.send(answer.clone()));
        if asked_at.elapsed() >= crate::contact::SURVEY_TIMEOUT {
            all.insert(route, Question::AnsweredLate(Instant::now(), answer));
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Route, Question<T>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_is_asked_once_and_its_answer_reaches_a_later_survey() {
        let (questions, route) = (Questions::default(), Route::default());
        let ((first, _), (second, answers)) = (mpsc::channel(), mpsc::channel());
        let (answer, answered) = mpsc::channel();
        questions.put(&route, first, move || answered.recv().ok());
        questions.put(&route, second, || Some("asked again"));
        answer.send("late").unwrap();
        assert_eq!(Vec::from_iter(answers), ["late"]);
    }

    #[test]
    fn a_node_that_gave_no_answer_is_asked_again() {
        let (questions, route) = (Questions::default(), Route::default());
        for answer in [None, Some("back")] {
            let (survey, answers) = mpsc::channel();
            questions.put(&route, survey, move || answer);
            assert_eq!(answers.recv().ok(), answer);
        }
    }
}
