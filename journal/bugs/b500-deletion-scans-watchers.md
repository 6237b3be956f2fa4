# B500: A large deletion visited every watcher, and each that it concerned read all of it

**Found by** reading the hub for steps that grow with 500,000 idle watchers.

**How it showed.** A range deletion that is done in slices, of any keys, made each lane look at all of its watchers in one pump. So did a lane that lost its place.
Each watcher inside the range then read the whole deletion for its one event. With 10,000 workers, none of 9,800 had been served after 500 pumps.

**Fix.** Watchers of single keys are also kept in order, so a deletion finds only those that it concerns, and they are demoted a slice at a time.
A watcher whose changes are held first tries a survey of 64 records, which is enough for a few keys. A full survey was passed over, since many watchers of one wide range would each repeat it, where they share one encoding.

**Cost.** One more B-tree entry for each watched key. A watcher takes 466 bytes, where it took 414.

**Its own gain.** In `BenchmarkIdleFleet`, three alternating runs on a busy machine, a deletion elsewhere took 51 to 63 ms, and now takes 0.02. A put with its event took 8 to 11 µs, both before and after.

**Left as it is.** Before a replica copies its state it still ends or pauses every stream in one step.

**Tests.** `watch.TestDeletingAFleetsKeysCostsInProportionToTheFleet`, `watch.TestALaneThatLosesItsPlaceDemotesAFleetInSlices`.
