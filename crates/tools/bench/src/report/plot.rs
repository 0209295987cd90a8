//! Draws the latency in each second as an SVG image, with a panel for each rate and class.

use std::fmt::{self, Display, Formatter};

use super::{ALL_WRITES, Quantiles, Report, Row};

/// Sizes in pixels. A panel is the plotted area and the margins on all sides of it.
const AREA_WIDTH: f64 = 400.0;
const AREA_HEIGHT: f64 = 200.0;
const MARGIN: f64 = 50.0;
const PANEL_WIDTH: f64 = AREA_WIDTH + 1.5 * MARGIN;
const PANEL_HEIGHT: f64 = AREA_HEIGHT + 2.0 * MARGIN;

/// The vertical axis is logarithmic. It starts at 0.1 ms, and each label is ten times the last.
const LOWEST_US: f64 = 100.0;
const LABELS: [&str; 7] = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s"];

/// The name and colour of each line, and the figure that it shows.
type Line = (&'static str, &'static str, fn(Quantiles) -> f64);
const LINES: [Line; 3] = [
    ("p50", "#0072b2", |latency| latency.p50),
    ("p99", "#d55e00", |latency| latency.p99),
    ("p99.9", "#cc79a7", |latency| latency.p999),
];

pub(crate) struct Plot<'a>(pub(crate) &'a [Report]);

struct Panel<'a> {
    mirror: Option<&'a Row>,
    floor: Option<&'a Row>,
    class: &'a str,
    seconds: f64,
    /// How many factors of ten the vertical axis spans.
    decades: f64,
}

impl Display for Plot<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows: Vec<_> = self.0.iter().map(panels).collect();
        let width = rows.iter().map(Vec::len).fold(2, usize::max) as f64 * PANEL_WIDTH;
        let height = rows.len() as f64 * PANEL_HEIGHT + MARGIN / 2.0;
        write!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" "#)?;
        writeln!(f, r#"font-family="sans-serif" font-size="12">"#)?;
        writeln!(f, r#"<rect width="{width}" height="{height}" fill="white"/>"#)?;
        for (row, (report, panels)) in self.0.iter().zip(rows).enumerate() {
            let top = row as f64 * PANEL_HEIGHT + MARGIN;
            let (y, title) = (top - 28.0, &report.load);
            writeln!(f, r#"<text x="{MARGIN}" y="{y}" font-weight="bold">{title}</text>"#)?;
            for (column, panel) in panels.iter().enumerate() {
                let left = column as f64 * PANEL_WIDTH + MARGIN;
                writeln!(f, "<g transform=\"translate({left} {top})\">\n{panel}</g>")?;
            }
        }
        let y = height - MARGIN / 3.0;
        for (index, (name, colour, _)) in LINES.iter().enumerate() {
            let x = MARGIN * (index + 1) as f64;
            writeln!(f, r#"<text x="{x}" y="{y}" fill="{colour}">{name}</text>"#)?;
        }
        let key = "Solid: the mirror. Dashed: the floor. Grey: warm-up. Red: failed requests.";
        writeln!(f, "<text x=\"{}\" y=\"{y}\">{key}</text>\n</svg>", MARGIN * 4.0)
    }
}

fn panels(report: &Report) -> Vec<Panel<'_>> {
    let (mirror, floor) = (&report.totals.mirror, &report.totals.floor);
    let seconds = mirror.iter().chain(floor).flat_map(|row| &row.timeline);
    let highest = seconds.filter_map(|it| Some(it.latency_us?.p999)).fold(0.0, f64::max);
    let decades = (highest / LOWEST_US).log10().ceil().clamp(2.0, (LABELS.len() - 1) as f64);
    let seconds = (report.load.round_seconds() * u64::from(report.load.rounds)) as f64;
    let classes = report.measured_rows().iter().map(|row| row.class);
    let panel = |class| {
        let [mirror, floor] = [mirror, floor].map(|rows| rows.iter().find(|it| it.class == class));
        Panel { mirror, floor, class, seconds, decades }
    };
    classes.filter(|class| *class != ALL_WRITES).map(panel).collect()
}

impl Display for Panel<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, r#"<text y="-8">{}</text>"#, self.class)?;
        for second in self.mirror.or(self.floor).iter().flat_map(|row| &row.timeline) {
            let fill = match second {
                _ if second.failed > 0 => "#fcc",
                _ if second.warm_up => "#eee",
                _ => continue,
            };
            let (x, width) = (self.x(second.second as f64), self.x(1.0));
            write!(f, r#"<rect x="{x:.1}" width="{width:.1}" height="{AREA_HEIGHT}" "#)?;
            writeln!(f, r#"fill="{fill}" shape-rendering="crispEdges"/>"#)?;
        }
        self.write_axes(f)?;
        for (row, dashes) in [(self.floor, "3 3"), (self.mirror, "none")] {
            let Some(row) = row else { continue };
            for (_, colour, figure) in LINES {
                write!(f, r#"<polyline fill="none" stroke="{colour}" "#)?;
                write!(f, r#"stroke-dasharray="{dashes}" points=""#)?;
                for second in &row.timeline {
                    let Some(latency) = second.latency_us else { continue };
                    let (x, y) = (self.x(second.second as f64 + 0.5), self.y(figure(latency)));
                    write!(f, "{x:.1},{y:.1} ")?;
                }
                writeln!(f, r#""/>"#)?;
            }
        }
        Ok(())
    }
}

impl Panel<'_> {
    fn write_axes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (decade, label) in (0..=self.decades as i32).zip(LABELS) {
            let y = self.y(LOWEST_US * 10f64.powi(decade));
            writeln!(f, r##"<path d="M0 {y:.1}H{AREA_WIDTH}" stroke="#ccc"/>"##)?;
            writeln!(f, r#"<text x="-4" y="{y:.1}" dy="4" text-anchor="end">{label}</text>"#)?;
        }
        let step = (self.seconds / 7.0).ceil() as usize;
        for second in (0..=self.seconds as usize).step_by(step) {
            let (x, y) = (self.x(second as f64), AREA_HEIGHT + 16.0);
            writeln!(f, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{second} s</text>"#)?;
        }
        Ok(())
    }

    fn x(&self, second: f64) -> f64 {
        AREA_WIDTH * second / self.seconds
    }

    fn y(&self, micros: f64) -> f64 {
        AREA_HEIGHT * (1.0 - ((micros / LOWEST_US).log10() / self.decades).clamp(0.0, 1.0))
    }
}
