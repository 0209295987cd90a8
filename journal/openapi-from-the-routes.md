# Keeping the OpenAPI document true

**Problem.** The API has over 30 operations, and it is still growing. A document that is wrong is worse than none.

**Options.** Reasoned, not measured. Only the last was built.
- *Written by hand, and checked against replies.* A test sees only the fields that its scene happens to fill.
- *`utoipa`.* It is the more widely used, but each handler repeats the type of its reply in an annotation, which may drift.
- *`aide`, which reads the handlers' signatures.* **Chosen.** A route is one line, and a type that cannot be described does
  not compile. Its stable release holds `schemars` at 0.9, and `protocol` gains an optional derive on three enums.

The file is committed so that a change to the API shows in review. A second test calls every operation on a lab with a
group that is behind, and validates what comes back, in case `schemars` and `serde` read an attribute differently. It sends
no bodies, so of the operations that take one it sees only refusals.

**Viewers** are admitted by method, not by a list of routes: `GET`, and the one `POST` that only waits. A list would have to
be remembered for each new route. The document's roles come from the same function. The one read that returns a volume's
data, of given-up extents, is a `POST`, and must stay one.

**Who did it** travels in the handle on the manager that a request is given. A task-local would have spared that, but is lost
silently when a change is spawned to outlive its request. The event is saved just after the act and not with it, so a manager
that dies in between leaves the act unrecorded.
