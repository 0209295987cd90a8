//! Labelled paragraphs, laid out for the terminal if there is one.

use console::Term;

const LABEL_WIDTH: usize = 7;

/// The size of the terminal, in characters.
#[derive(Clone, Copy)]
pub(crate) struct TermSize {
    pub rows: usize,
    /// `None` if stdout is not a terminal, so that lines are left unwrapped for `grep`.
    pub columns: Option<usize>,
}

impl TermSize {
    pub(crate) fn of_stdout() -> TermSize {
        match Term::stdout().size_checked() {
            Some((rows, columns)) => TermSize { rows: rows.into(), columns: Some(columns.into()) },
            None => TermSize { rows: 24, columns: None },
        }
    }

    pub(crate) fn clip(self, line: &str) -> String {
        console::truncate_str(line, self.columns.unwrap_or(usize::MAX), "...").into_owned()
    }

    /// Wraps `text`, with `prefix` before the first line and an equal indent before the others.
    pub(crate) fn wrap(self, prefix: &str, text: &str) -> Vec<String> {
        let Some(columns) = self.columns else { return vec![format!("{prefix}{text}")] };
        let indent = " ".repeat(console::measure_text_width(prefix));
        // Never break at a hyphen, so that names and flags can be copied and pasted.
        let options = textwrap::Options::new(columns)
            .word_splitter(textwrap::WordSplitter::NoHyphenation)
            .initial_indent(prefix)
            .subsequent_indent(&indent);
        textwrap::wrap(text, options).into_iter().map(String::from).collect()
    }
}

/// A list of paragraphs with labels in the left margin.
pub(crate) struct TextBlock {
    term: TermSize,
    lines: Vec<String>,
}

impl TextBlock {
    pub(crate) fn new(term: TermSize) -> TextBlock {
        TextBlock { term, lines: Vec::new() }
    }

    /// Adds paragraphs under one label. If there are none, the label is omitted too.
    pub(crate) fn field(&mut self, label: &str, paragraphs: impl IntoIterator<Item = String>) {
        for (index, text) in paragraphs.into_iter().enumerate() {
            self.lines.extend(self.term.wrap(&prefix(label, index), &text));
        }
    }

    pub(crate) fn list(&mut self, label: &str, items: &[String]) {
        for (index, text) in items.iter().enumerate() {
            let prefix = format!("{}{}. ", prefix(label, index), index + 1);
            self.lines.extend(self.term.wrap(&prefix, text));
        }
    }

    pub(crate) fn lines(self) -> Vec<String> {
        self.lines
    }
}

fn prefix(label: &str, paragraph: usize) -> String {
    if paragraph == 0 { format!("{label:>LABEL_WIDTH$}: ") } else { " ".repeat(LABEL_WIDTH + 2) }
}
