#!/usr/bin/env python3
"""The cost of L12. A survivor loses the witness, and only then does the other site return. The two sites reach each other, but
nothing is written until a witness is back. CONTROL=1 loses the witness after the other site has returned."""
from staging import *

def stage():
    lab = Lab(); lab.make(); lab.lab("cut", "a", "b"); assert put(lab, "a", "alone")
    if CONTROL: lab.lab("heal"); lab.sync()
    kill(lab, "witness-0"); time.sleep(2); lab.lab("heal")
    is_served = put(lab, "a", "again", t=12)
    return not is_served, "%s write was acknowledged in 12 s" % ("a" if is_served else "no")
main(stage)
