package sim

import (
	"fmt"
	"hash/crc32"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// addToDigest covers bytes that a peer or a client was sent, and when.
func (c *Cluster) addToDigest(sent ...[]byte) {
	for _, data := range sent {
		c.digest = (c.digest^uint64(crc32.ChecksumIEEE(data)))*0x100000001b3 + uint64(c.now)
	}
}

// addAnswerToDigest covers every field of an answer.
func (c *Cluster) addAnswerToDigest(a service.Answer) {
	body := a.Body
	a.Body = nil // fmt is slow with bytes
	c.addToDigest(body, fmt.Append(nil, a))
}
