# An aged store and a large one, in a whole lab

`scripts/bench-aged` and `scripts/bench-large-store` measure them.
