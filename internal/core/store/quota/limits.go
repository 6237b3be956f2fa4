package quota

const (
	// MaxQuotas bounds the prefixes' quotas, and the users' too. With MaxNameBytes it keeps the list of all under gRPC's usual 4 MiB.
	MaxQuotas = 1024
	// MaxNameBytes is the longest prefix or user's name that can have a quota. It is also the most that a key and
	// its value may have in order to draw on the Reserve: etcd's locks and elections need under a tenth of that.
	MaxNameBytes = 1024

	// The Reserve is a reservePart of the store, and at most maxReserveBytes, so it fits within the slack of any memory budget.
	// At its largest it holds a lease and a lock for each of 35,000 workers, of which one user can have half.
	reservePart     = 32
	maxReserveBytes = 16 << 20
	// EntryBytes is about the memory of a lease, or of a key beside its name and value. Old logs must replay with the same.
	EntryBytes = 200

	// A Census reports the prefixes that have a censusPart of the store, down to censusDepth slashes.
	// Kubernetes' keys need three, after the leading one: /registry/pods/NAMESPACE/.
	censusPart  = 100
	censusDepth = 4
)
