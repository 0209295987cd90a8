//! The report for people. The summary comes last.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use indicatif::HumanCount;

use super::{Cost, Load, Ratio, Report, Row, Verification};
use crate::load::Class;

/// At depth 1, the median write is meant to take less than this many times the floor's.
const DEPTH_ONE_TARGET: f64 = 1.5;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.load)?;
        let titles = ["per s", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "stall ms", "errors"];
        line(f, ["", "site", "class"], titles.map(String::from))?;
        for (target, rows) in [("floor", &self.floor), ("mirror", &self.mirror)] {
            rows.iter()
                .try_for_each(|row| line(f, [target, &row.site, row.class.name()], row.cells()))?;
        }
        writeln!(f)?;
        self.write_pacing(f)?;
        if let Some(verification) = &self.verification {
            write!(f, "{verification}")?;
        }
        self.cost.iter().try_for_each(|cost| writeln!(f, "Cost: {cost}."))?;
        self.ratios.iter().try_for_each(|ratio| self.write_ratio(f, ratio))
    }
}

impl Report {
    fn write_pacing(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (target, rows) in [("floor", &self.floor), ("mirror", &self.mirror)] {
            let lags = || rows.iter().filter_map(|row| row.send_lag_us);
            let p50 = lags().map(|lag| lag.p50).fold(0.0, f64::max);
            let p99 = lags().map(|lag| lag.p99).fold(0.0, f64::max);
            if p99 > 0.0 {
                let (p50, p99) = (ms(p50), ms(p99));
                writeln!(
                    f,
                    "The {target}'s latency includes late sending: p50 {p50}, p99 {p99} ms."
                )?;
            }
            let unsent = HumanCount(rows.iter().map(|row| row.unsent).sum());
            if unsent.0 > 0 {
                writeln!(f, "The {target} was overloaded: {unsent} requests were never sent.")?;
            }
        }
        Ok(())
    }

    fn write_ratio(&self, f: &mut Formatter<'_>, ratio: &Ratio) -> fmt::Result {
        let Ratio { site, class, p50, p99, p999 } = ratio;
        write!(f, "Site {site} {} over the floor: ", class.name())?;
        write!(f, "p50 {p50:.2}x, p99 {p99:.2}x, p99.9 {p999:.2}x")?;
        if self.load.depth == Some(1) && *class == Class::Write {
            let verdict = if *p50 < DEPTH_ONE_TARGET { "met" } else { "MISSED" };
            write!(f, " (p50 under {DEPTH_ONE_TARGET}x: {verdict})")?;
        }
        writeln!(f)
    }
}

impl Display for Load {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(depth) = self.depth {
            write!(f, "Depth {depth} at each site")?;
        }
        if let Some(rate) = self.rate {
            write!(f, "{} requests/s", HumanCount(rate.into()))?;
        }
        if self.journal_rate > 0 {
            write!(f, " and {}/s to a shared journal", HumanCount(self.journal_rate.into()))?;
        }
        let sizes: Vec<_> =
            self.sizes.iter().map(|size| ByteSize((*size).into()).to_string()).collect();
        write!(
            f,
            " for {} s: {}, {:.0}% reads, ",
            self.seconds,
            sizes.join(" or "),
            self.reads * 100.0
        )?;
        write!(f, "{} volumes of {}", self.volumes, ByteSize(self.volume_bytes))
    }
}

impl Display for Cost {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} us CPU a request, ", self.cpu_us_per_request)?;
        self.link_per_payload.iter().try_for_each(|ratio| write!(f, "link {ratio:.3}x, "))?;
        write!(f, "{} MiB", self.memory_max_bytes >> 20)
    }
}

impl Display for Verification {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.examples.iter().try_for_each(|example| writeln!(f, "WRONG: {example}"))?;
        self.unreachable.iter().try_for_each(|why| writeln!(f, "No read-back at {why}"))?;
        if self.read_back_errors > 0 {
            writeln!(f, "{} reads of the read-back failed.", HumanCount(self.read_back_errors))?;
        }
        let [reads, read_back, wrong] = [self.reads, self.read_back, self.wrong].map(HumanCount);
        writeln!(f, "Verified {reads} reads under load and {read_back} afterwards: {wrong} wrong.")
    }
}

impl Row {
    fn cells(&self) -> [String; 7] {
        let latency = self.latency_us.map(|q| [q.p50, q.p99, q.p999, q.max].map(ms));
        let [p50, p99, p999, max] = latency.unwrap_or_else(|| ["-"; 4].map(String::from));
        let [rate, errors] =
            [self.per_second.round() as u64, self.errors].map(|n| HumanCount(n).to_string());
        [rate, p50, p99, p999, max, ms(self.longest_stall_us), errors]
    }
}

fn line(
    f: &mut Formatter<'_>,
    [target, site, class]: [&str; 3],
    cells: [String; 7],
) -> fmt::Result {
    write!(f, "{target:<7}{site:<5}{class:<13}")?;
    cells.iter().try_for_each(|cell| write!(f, " {cell:>9}"))?;
    writeln!(f)
}

fn ms(micros: f64) -> String {
    format!("{:.3}", micros / 1000.0)
}
