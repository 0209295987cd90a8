# NVMe hosts stay out of a shared volume after its group has stopped

**Found by** [the audit of the packaged binary](../checks-of-0.5.md) with `--nvme`, at `31cbaf12`. The suite does not run these scenarios over NVMe.

**How it showed.** Writes failed with Reservation Conflict, which P13 did not allow. No write was lost and no read was wrong, as far as each run got.

| Scenario | What happened |
|---|---|
| `soak`, seed 1 | The groups were unavailable from 3.2 s to 9.7 s, and went on at site b. All four hosts of site a were refused from then on, 37,754 times, until the audit gave up. |
| `total_power_loss` | The link was cut, and then everything lost power. One host of the site that had lost was refused. |
| `witness_and_link_down_witness_returns` | It was run to test the explanation below, and failed as predicted: 36,171 of 280,734 requests. Its sibling in which the link returns first, so that no site drops out, passed. |

**Cause.** A member of a shared volume stays out once its site has lost a split and another member has written, unless it has had a serving path since that split (`log/fence/splits.rs`).
While a group is unavailable no path serves, so a host that has waited on the winner's paths all along counts as cut off.
In `total_power_loss` the likely cause is that only the gateway's memory knew of the serving path, and the host had not written before the power failed. The record does not name hosts, so that is from reading.

**Left.** It is open, and P13 now names this exception, so that promise is weaker than it was. The refusal is on the safe side. `volume resume` clears the seats, but `status` does not name that command.
A fix must decide whether a host that was connected to the winner, and waited, can have been taken for dead.
