"""Records real processes under load and faults, and checks the record against each promise."""
