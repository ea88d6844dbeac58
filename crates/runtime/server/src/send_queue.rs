//! The frames that a link has yet to encrypt, in two lanes. Each frame begins with its length.

use std::io::{self, Write};

/// A lane drops new messages while it holds this much.
const UNSENT_BYTES_MAX: usize = 32 << 20;
/// Ordinary frames leave in slices of about this length, between which others can overtake.
const SLICE_LEN: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct SendQueue {
    overtaking: Vec<u8>,
    ordinary: Vec<u8>,
    /// How much of `ordinary` has left.
    sent: usize,
    has_dropped: bool,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.overtaking.is_empty() && self.ordinary.is_empty()
    }

    pub fn push(&mut self, overtakes: bool, encode: impl FnOnce(&mut Vec<u8>)) {
        let (lane, sent) =
            if overtakes { (&mut self.overtaking, 0) } else { (&mut self.ordinary, self.sent) };
        if lane.len() - sent < UNSENT_BYTES_MAX {
            push_frame(lane, encode);
        } else {
            self.has_dropped = true;
        }
    }

    /// Says once that frames have been dropped, as soon as there is room to send them again.
    pub fn take_loss(&mut self) -> bool {
        let unsent = self.overtaking.len() + self.ordinary.len() - self.sent;
        unsent < UNSENT_BYTES_MAX / 2 && std::mem::take(&mut self.has_dropped)
    }

    /// Adds a frame that is neither dropped nor overtaken, because no later message may arrive without it.
    pub fn push_before_all_later(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        push_frame(&mut self.overtaking, encode);
    }

    /// Writes all the overtaking frames, and then one slice of the others.
    pub fn write_some(&mut self, to: &mut impl Write) -> io::Result<()> {
        to.write_all(&self.overtaking)?;
        self.overtaking.clear();
        let (unsent, mut len) = (&self.ordinary[self.sent..], 0);
        while let Some(frame_len) = unsent[len..].first_chunk().filter(|_| len < SLICE_LEN) {
            len += frame_len.len() + u32::from_le_bytes(*frame_len) as usize;
        }
        to.write_all(&unsent[..len])?;
        self.sent += len;
        if 2 * self.sent >= self.ordinary.len() {
            self.ordinary.drain(..std::mem::take(&mut self.sent));
        }
        Ok(())
    }
}

fn push_frame(lane: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    let start = lane.len() + 4;
    lane.resize(start, 0);
    encode(lane);
    let len = (lane.len() - start) as u32;
    lane[start - 4..start].copy_from_slice(&len.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first byte of each frame that leaves in one write.
    fn next_write(queue: &mut SendQueue) -> Vec<u8> {
        let (mut bytes, mut names) = (Vec::new(), Vec::new());
        queue.write_some(&mut bytes).unwrap();
        while let Some((len, rest)) = bytes.split_first_chunk() {
            names.push(rest[0]);
            bytes.drain(..4 + u32::from_le_bytes(*len) as usize);
        }
        names
    }

    #[test]
    fn a_heartbeat_overtakes_a_backlog_and_nothing_overtakes_the_policy() {
        let mut queue = SendQueue::default();
        for name in *b"12345" {
            queue.push(false, |frame| frame.extend([name; SLICE_LEN / 2]));
        }
        assert_eq!(next_write(&mut queue), b"12");
        queue.push_before_all_later(|frame| frame.push(b'p'));
        queue.push(false, |frame| frame.push(b'6'));
        queue.push(true, |frame| frame.push(b'h'));
        assert_eq!(next_write(&mut queue), b"ph34");
        assert_eq!(next_write(&mut queue), b"56");
        assert!(queue.is_empty());
    }

    #[test]
    fn a_full_queue_drops_entries_but_neither_heartbeats_nor_the_policy() {
        let mut queue = SendQueue::default();
        queue.push(false, |frame| frame.resize(UNSENT_BYTES_MAX, b'1'));
        queue.push(false, |frame| frame.push(b'2'));
        queue.push(true, |frame| frame.push(b'h'));
        queue.push_before_all_later(|frame| frame.push(b'p'));
        assert_eq!(next_write(&mut queue), b"hp1");
        assert!(queue.is_empty());
    }

    #[test]
    fn a_drop_is_reported_once_when_there_is_room_again() {
        let mut queue = SendQueue::default();
        queue.push(false, |frame| frame.push(b'1'));
        assert!(!queue.take_loss());
        queue.push(false, |frame| frame.resize(UNSENT_BYTES_MAX, b'2'));
        queue.push(false, |frame| frame.push(b'3'));
        assert!(!queue.take_loss());
        assert_eq!(next_write(&mut queue), b"12");
        assert_eq!([queue.take_loss(), queue.take_loss()], [true, false]);
    }
}
