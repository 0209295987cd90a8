# After an adoption, a live volume's name was given to an empty one

**How it showed.** An independent tester of the operator's tools created `v` while one gateway was off, and then stopped the other gateway and lost the catalog. The first gateway started, and `catalog adopt` listed the volume as `volume-ID`.
`volume create v` succeeded. When the other gateway returned, its host read zeros where it had written.

**Cause.** The [rule for names](new-name-given-out-again.md) refused new volumes beside a `volume-ID` only until any gateway had answered, even one that had never known that volume.

**Fix.** No volume is created while some volume is called by its id and no gateway that has answered knows another name for it. A gateway that knows the name ends that, and so do a backup that has it and the volume's deletion.
If every gateway that knew it has lost its folder, only the operator can know so. `catalog adopt --give-up-names` records that for the volumes that have no known name at that moment.
Waiting for every gateway was rejected, because a catalog that has been lost does not know which gateways there are.

**Test.** `a_gateway_that_never_knew_an_adopted_volume_does_not_show_that_its_name_is_unused`.

**Cost.** One new flag, and one optional field in a volume's record. While such a volume exists, each new manager creates no volume until it has heard a gateway that knows the name, or the flag has been given.

**What remains.** If the operator gives the flag and such a gateway returns after all, its hosts get the new volume of that name. The flag's help says so.
