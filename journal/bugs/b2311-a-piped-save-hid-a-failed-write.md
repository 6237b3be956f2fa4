# B2311: `snapshot save -` exited with 0 after a failed write

**Found by** an independent test of the archive, on real processes.

**How it showed.** One write to standard output failed, as on a disk that is full for a moment. The command said that it had saved, and the file had a bad chunk.

**Cause.** The save copies each read to its output, and returned a failed write beside the full count of bytes. `io.CopyN` drops an error once it has all that it asked for. An earlier fix had made only files remember the error.

**Fix.** A failed write is returned with no bytes, which no reader can drop. That covers every output.

**Cost.** None.

**Tests.** `TestASaveToAPipeFailsIfAnyWriteDoes` fails each write in turn.
