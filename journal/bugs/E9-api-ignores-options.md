# The API ignored options that it did not know

**How it showed.** An independent test of the promises sent `DELETE /v1/volumes/w?purge=true&dry_run=true`, which purged the volume. A body on a route that takes none was ignored too.

**Cause.** Only typed bodies were checked. A handler that takes no query or body never sees one.

**Fix.** One layer, `http/unexpected.rs`, looks each request up in the OpenAPI document, and refuses any other option or body. It lets `{}` and `null` pass, since they ask for nothing. The document now also says that a schedule's `rule` is required.

**Test.** `every_operation_refuses_an_unknown_option_and_an_unknown_field` tries every route.

**Cost.** A script that sends a needless option now gets 400.
