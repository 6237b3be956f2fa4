package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// newTokenSecret returns another secret at each call, so replicas that took different offers disagree. It draws nothing from the seed's source.
func (c *Cluster) newTokenSecret() []byte {
	c.secrets++
	secret := auth.NewSecret(sha256.Sum256(binary.BigEndian.AppendUint64(nil, c.secrets)), time.UnixMicro(c.timeOfDay()).Unix())
	return secret[:]
}

// A tokenCheck shows what a state seals its tokens with, which its hash leaves out.
type tokenCheck struct {
	hasSecret bool
	ofRoot    api.Token // if there is such a user
}

func tokenCheckOf(s *store.Store) tokenCheck {
	check := tokenCheck{hasSecret: s.HasTokenSecret()}
	if root := s.Auth().User(auth.Root); root != nil {
		check.ofRoot = s.Auth().Token(root, 1)
	}
	return check
}
