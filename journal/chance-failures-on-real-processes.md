# Chance failures on real processes

The stages that start real processes must not fail unless the code is wrong. This is the record of a search for those that could.
