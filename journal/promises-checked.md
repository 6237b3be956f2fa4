# The promises, checked on the final code

The check is under way. So far it has found [B870](bugs/b870-salvage-runs-refused-write.md).
