// Package splitmix hashes numbers for the replicated state. Checkpoints hold its results, so they must never change.
package splitmix

// Hash hashes a few numbers, with the SplitMix64 finalizer.
func Hash(words ...uint64) (h uint64) {
	for _, w := range words {
		h += w + Gamma
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		h ^= h >> 31
	}
	return h
}

// Gamma is 2^64 over the golden ratio. Multiplying by it carries a number's low bits upwards.
const Gamma = 0x9e3779b97f4a7c15
