//! Flow control of what the peer sends, on one stream or on the whole connection.

use super::frame::{self, Code, WINDOW_UPDATE};
use crate::StreamId;

pub(super) struct Window {
    /// How much the peer may still send.
    open: u32,
    /// How much has been dealt with since the peer was last told.
    released: u32,
}

impl Window {
    pub fn new(size: u32) -> Self {
        Self { open: size, released: 0 }
    }

    pub fn take(&mut self, len: u32) -> Result<(), Code> {
        self.open = self.open.checked_sub(len).ok_or(Code::FlowControl)?;
        Ok(())
    }

    /// Tells the peer only once that would double what it may send, so that few calls cost a frame.
    pub fn release(&mut self, len: u32, stream: StreamId, output: &mut Vec<u8>) {
        self.released += len;
        if self.released > self.open {
            frame::write(output, WINDOW_UPDATE, 0, stream, &self.released.to_be_bytes());
            self.open += std::mem::take(&mut self.released);
        }
    }
}
