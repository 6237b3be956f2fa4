package service

// These name the limits at which writes that would grow the state are refused.
const (
	QuotaSpace  = "keys_and_values"
	MemorySpace = "state_in_memory"
	DiskSpace   = "state_on_disk"
)

// AuthSpace names the limit on users and roles, which refuses no other write.
const AuthSpace = "users_and_roles"

// Fullness is 1 at the limit.
func (q Queue) Fullness() float64 { return float64(q.Depth) / float64(max(q.Limit, 1)) }

// Usage puts all of s.Space in etcd's terms, of one size and one quota. The quota is the lowest
// of the limits, and the size is as near to it as the fullest of them is to being reached.
func (s *Status) Usage() (size, quota int64) {
	size, quota = s.StateBytes, s.QuotaBytes
	for _, q := range s.Space {
		quota = min(quota, q.Limit)
	}
	for _, q := range s.Space {
		size = max(size, int64(q.Fullness()*float64(quota)))
	}
	return size, quota
}
