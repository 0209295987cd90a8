# New: `volume import` read a part of its file, and succeeded

**How it showed.** A note in an ignored column began with a quote that was never closed. Of three rows one became a volume, and the command said so and exited with 0.
Seven forms that spreadsheets write, such as semicolons, a title row or capitals in the header, were refused with words that did not name the cause.

**Cause.** To a CSV parser, all that follows a quote is one cell. Nothing looked into the cells that the import ignores.

**Fix.** One rule: text is passed over only if it is too little to be a row. A cell that spans lines is refused if it holds three separators, and a line above the header if it has four filled cells.
Every other line is a row or an error that names it. The separator is the one under which the header is found. A column that is named twice is refused, where the first used to win.

| Option | Why not |
|---|---|
| A strict parser | `"old array` in one row and `disk of 3.5"` in a later one are valid CSV, and hide the rows between. |
| Count the quotes | The same, and it refuses the harmless `19" rack`. |
| Parse each line by itself | It refuses every note of two lines, which spreadsheets write. |

**Test.** `stray_quotes_never_hide_a_row` puts one and two quotes at every position of a file, with the note in each column. `a_spreadsheet_export_is_read` and `errors_say_where` cover the forms.

**Cost.** A real note of several lines that holds three separators must be put on one line. The file is parsed once for each of four separators.
