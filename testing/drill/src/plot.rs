//! Latency over time, drawn for a terminal and as SVG.
//!
//! A transfer is plotted at the time when it was due, and the scale is logarithmic, so that one
//! picture shows both the usual milliseconds and a failover.

use std::fmt::{self, Display, Formatter, Write};
use std::time::Duration;

use load::Timeline;

use crate::LATENCY_LIMIT;
use crate::figures::{Mark, ms};

const COLUMNS: u32 = 90;
const SVG_POINTS: u32 = 600;
/// The lower edge of each row of the terminal's plot, in ms.
const ROWS: [f64; 15] = [0., 2., 3., 5., 7., 10., 14., 20., 50., 100., 200., 500., 1e3, 3e3, 1e4];
const MARK_LETTERS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

#[derive(Debug)]
pub struct Plot {
    span: Duration,
    coarse: Series,
    fine: Series,
    marks: Vec<Mark>,
}

#[derive(Debug)]
struct Series {
    step: Duration,
    points: Vec<Point>,
}

#[derive(Debug)]
struct Point {
    /// The median, the p99 and the maximum, in ms.
    latency: [f64; 3],
    rate: f64,
}

impl Series {
    fn new(timeline: &Timeline, span: Duration, points_max: u32) -> Self {
        let step = Duration::from_millis(100)
            * (span.as_millis() as u32).div_ceil(100 * points_max).max(1);
        let point = |index| {
            let within = step * index..step * (index + 1);
            let mut latencies = timeline.transfers(within.clone());
            let latency = [0.5, 0.99, 1.0].map(|share| latencies.quantile(share).map_or(0.0, ms));
            Point { latency, rate: timeline.final_rate(within) }
        };
        Self {
            step,
            points: (0..(span.as_millis() / step.as_millis()) as u32).map(point).collect(),
        }
    }

    fn slowest(&self) -> f64 {
        self.points.iter().map(|point| point.latency[2]).fold(ms(LATENCY_LIMIT), f64::max)
    }
}

impl Plot {
    pub(crate) fn new(timeline: &Timeline, span: Duration, marks: &[Mark]) -> Self {
        let [coarse, fine] =
            [COLUMNS, SVG_POINTS].map(|points| Series::new(timeline, span, points));
        Self { span, coarse, fine, marks: marks.to_vec() }
    }

    fn lettered_marks(&self) -> impl Iterator<Item = (char, &Mark)> {
        MARK_LETTERS.chars().cycle().zip(&self.marks)
    }

    pub fn svg(&self) -> String {
        let mut svg = String::new();
        Canvas::new(self).draw(&mut svg).expect("a string takes any text");
        svg
    }
}

impl Display for Plot {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Series { step, points } = &self.coarse;
        writeln!(out, "      ms   █ median   ▒ p99   · slowest")?;
        for &edge in ROWS.iter().rev().filter(|&&edge| edge <= self.coarse.slowest()) {
            let blank = if edge == ms(LATENCY_LIMIT) { '╌' } else { ' ' };
            let cell = |point: &Point| {
                point
                    .latency
                    .iter()
                    .zip(['█', '▒', '·'])
                    .find(|&(&time, _)| time > edge)
                    .map(|found| found.1)
            };
            let row: String = points.iter().map(|point| cell(point).unwrap_or(blank)).collect();
            writeln!(out, "{edge:>8} ┤{}", row.trim_end())?;
        }
        let mut axis = vec!['─'; points.len()];
        for (letter, mark) in self.lettered_marks() {
            axis.get_mut(mark.at.div_duration_f64(*step) as usize)
                .into_iter()
                .for_each(|cell| *cell = letter);
        }
        writeln!(out, "         └{} {:.0} s", String::from_iter(axis), self.span.as_secs_f64())?;
        self.lettered_marks().try_for_each(|(letter, mark)| {
            writeln!(out, "{letter:>8} {:>6.1} s  {}", mark.at.as_secs_f64(), mark.what)
        })
    }
}

const WIDTH: f64 = 960.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
/// The top and the bottom of each panel.
const LATENCY_PANEL: [f64; 2] = [50.0, 320.0];
const RATE_PANEL: [f64; 2] = [345.0, 415.0];
const LEGEND_TOP: f64 = 460.0;
const LINE_HEIGHT: f64 = 17.0;
const CURVES: [(&str, &str); 3] =
    [("median", "#1f6fb2"), ("p99", "#e07b00"), ("slowest", "#a9b0b8")];

struct Canvas<'a> {
    plot: &'a Plot,
    decades: i32,
    rate_max: f64,
}

impl<'a> Canvas<'a> {
    fn new(plot: &'a Plot) -> Self {
        let rate_max = plot.fine.points.iter().map(|point| point.rate).fold(1.0, f64::max);
        Self { plot, decades: plot.fine.slowest().log10().ceil() as i32, rate_max }
    }

    fn x(&self, time: Duration) -> f64 {
        LEFT + (RIGHT - LEFT) * time.div_duration_f64(self.plot.span)
    }

    fn latency_y(&self, millis: f64) -> f64 {
        height_in(LATENCY_PANEL, millis.max(1.0).log10() / f64::from(self.decades))
    }

    fn draw(&self, out: &mut String) -> fmt::Result {
        let height = LEGEND_TOP + LINE_HEIGHT * self.plot.marks.len() as f64;
        write!(out, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" "#)?;
        writeln!(
            out,
            r#"font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>"#
        )?;
        self.draw_scales(out)?;
        for (index, (name, colour)) in CURVES.into_iter().enumerate().rev() {
            self.draw_curve(out, colour, |point| self.latency_y(point.latency[index]))?;
            text(out, [LEFT + 70.0 * index as f64, 22.0], "start", colour, name)?;
        }
        self.draw_curve(out, "#2e8b57", |point| height_in(RATE_PANEL, point.rate / self.rate_max))?;
        text(out, [LEFT + 210.0, 22.0], "start", "#2e8b57", "final answers a second")?;
        for (line, (letter, mark)) in self.plot.lettered_marks().enumerate() {
            let x = self.x(mark.at);
            dashes(out, [x, LATENCY_PANEL[0]], [x, RATE_PANEL[1]], "#555")?;
            text(out, [x, LATENCY_PANEL[0] - 6.0], "middle", "#222", letter)?;
            let words = format!("{letter}: {}, at {:.1} s", mark.what, mark.at.as_secs_f64());
            text(out, [LEFT, LEGEND_TOP + LINE_HEIGHT * line as f64], "start", "#222", words)?;
        }
        writeln!(out, "</svg>")
    }

    fn draw_scales(&self, out: &mut String) -> fmt::Result {
        let decades = (0..=self.decades).map(|decade| (10_f64.powi(decade), "#bbb"));
        let latencies = decades.chain([(ms(LATENCY_LIMIT), "#c0392b")]);
        let latencies =
            latencies.map(|(time, colour)| (self.latency_y(time), colour, format!("{time} ms")));
        let rates = [0.0, 1.0].map(|share| {
            (height_in(RATE_PANEL, share), "#bbb", format!("{:.0}/s", share * self.rate_max))
        });
        for (y, colour, label) in latencies.chain(rates) {
            dashes(out, [LEFT, y], [RIGHT, y], colour)?;
            text(out, [LEFT - 6.0, y + 4.0], "end", "#222", label)?;
        }
        let seconds = self.plot.span.as_secs();
        let step =
            [1, 2, 5, 10, 30, 60].into_iter().find(|step| seconds / step <= 15).unwrap_or(300);
        (0..=seconds).step_by(step as usize).try_for_each(|second| {
            text(
                out,
                [self.x(Duration::from_secs(second)), RATE_PANEL[1] + 18.0],
                "middle",
                "#222",
                format!("{second} s"),
            )
        })
    }

    fn draw_curve(&self, out: &mut String, colour: &str, y: impl Fn(&Point) -> f64) -> fmt::Result {
        let Series { step, points } = &self.plot.fine;
        write!(out, r#"<polyline fill="none" stroke="{colour}" stroke-width="1.3" points=""#)?;
        for (index, point) in (0..).zip(points) {
            write!(out, "{:.1},{:.1} ", self.x(*step * index + *step / 2), y(point))?;
        }
        writeln!(out, r#""/>"#)
    }
}

fn height_in([top, bottom]: [f64; 2], share: f64) -> f64 {
    bottom - (bottom - top) * share
}

fn text(
    out: &mut String,
    [x, y]: [f64; 2],
    anchor: &str,
    colour: &str,
    words: impl Display,
) -> fmt::Result {
    writeln!(
        out,
        r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}" fill="{colour}">{words}</text>"#
    )
}

fn dashes(out: &mut String, [x1, y1]: [f64; 2], [x2, y2]: [f64; 2], colour: &str) -> fmt::Result {
    writeln!(
        out,
        r#"<path d="M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}" stroke="{colour}" stroke-dasharray="3"/>"#
    )
}
