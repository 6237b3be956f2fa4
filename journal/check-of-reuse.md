# A check of reuse, shared responses and mixed programs

The checker was a model that wrote none of this code, and its judgements are model-labelled.
Reading the write path found [B1900](bugs/b1900-results-left-in-their-queue.md).
