//! Full-screen terminal output for the demo. The terminal's settings are restored afterwards.

use std::io::{self, Write};
use std::time::Duration;

use crossterm::cursor::{Hide, MoveTo, Show};
use crossterm::event::{self, Event, KeyCode, KeyModifiers};
use crossterm::style::Print;
use crossterm::terminal::{
    self, Clear, ClearType, DisableLineWrap, EnableLineWrap, EnterAlternateScreen,
    LeaveAlternateScreen,
};
use crossterm::{execute, queue};

pub struct Screen {
    shown: Vec<String>,
}

impl Screen {
    pub fn take() -> io::Result<Self> {
        terminal::enable_raw_mode()?;
        let screen = Self { shown: Vec::new() };
        execute!(io::stderr(), EnterAlternateScreen, DisableLineWrap, Hide)?;
        Ok(screen)
    }

    /// Lines that have not changed are left alone, so that they can be selected and copied.
    pub fn draw(&mut self, lines: Vec<String>) -> io::Result<()> {
        let mut frame = Vec::new();
        for (row, line) in (0..terminal::size()?.1).zip(&lines) {
            if self.shown.get(usize::from(row)) != Some(line) {
                queue!(frame, MoveTo(0, row), Clear(ClearType::CurrentLine), Print(line))?;
            }
        }
        self.shown = lines;
        io::stderr().write_all(&frame)
    }

    /// Ctrl-C and Esc count as `q`.
    pub fn key(&mut self, limit: Duration) -> io::Result<Option<char>> {
        Ok(match event::poll(limit)?.then(event::read).transpose()? {
            Some(Event::Key(key)) if key.code == KeyCode::Esc => Some('q'),
            Some(Event::Key(key)) if key.modifiers.contains(KeyModifiers::CONTROL) => {
                key.code.is_char('c').then_some('q')
            }
            Some(Event::Key(key)) => key.code.as_char(),
            Some(Event::Resize(..)) => {
                self.shown.clear();
                None
            }
            _ => None,
        })
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        restore();
    }
}

/// Restores the terminal's settings. It does nothing if no [`Screen`] has changed them.
pub fn restore() {
    if terminal::is_raw_mode_enabled().unwrap_or(false) {
        let _ = execute!(io::stderr(), Show, EnableLineWrap, LeaveAlternateScreen);
        let _ = terminal::disable_raw_mode();
    }
}
