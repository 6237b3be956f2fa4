package quota

import (
	"bytes"
	"slices"

	"github.com/quarrystone/steadyhand/api"
)

// A Census walks all keys in order, a slice at a time, and finds the prefixes that hold most. It needs no quota, and changes nothing.
//
// The keys of a prefix are adjacent, so only the prefixes of the latest key are still open. One that has closed is kept only while
// it has its part of all that has been seen, which bounds the memory. The zero value is ready to begin.
type Census struct {
	next   []byte
	total  Usage
	open   []tally // the shortest first
	closed []tally
}

type tally struct {
	prefix []byte
	Usage
}

// Step visits up to budget keys, and reports whether it has seen the last.
func (c *Census) Step(keys Keys, budget int) (done bool) {
	done = true
	keys(c.next, func(key []byte, size int64) bool {
		if budget--; budget < 0 {
			c.next, done = bytes.Clone(key), false
			return false
		}
		c.add(key, Usage{size, 1})
		return true
	})
	if done {
		c.closeFrom(0)
	}
	c.closed = slices.DeleteFunc(c.closed, c.isSmall)
	return done
}

func (c *Census) add(key []byte, u Usage) {
	depth, end := 0, 0
	for ; depth < len(c.open) && bytes.HasPrefix(key, c.open[depth].prefix); depth++ {
		end = len(c.open[depth].prefix)
	}
	c.closeFrom(depth)
	for name := key[:min(len(key), MaxNameBytes)]; len(c.open) < censusDepth; {
		slash := bytes.IndexByte(name[end:], '/')
		if slash < 0 {
			break
		}
		end += slash + 1
		c.open = append(c.open, tally{prefix: bytes.Clone(name[:end])})
	}
	for i := range c.open {
		c.open[i].Usage = c.open[i].Plus(u)
	}
	c.total = c.total.Plus(u)
}

func (c *Census) closeFrom(depth int) {
	for _, t := range c.open[depth:] {
		if !c.isSmall(t) {
			c.closed = append(c.closed, t)
		}
	}
	c.open = c.open[:depth]
}

func (c *Census) isSmall(t tally) bool {
	return t.Bytes*censusPart < c.total.Bytes && t.Keys*censusPart < c.total.Keys
}

// Result is for a census that is done.
func (c *Census) Result() *api.LargestPrefixes {
	slices.SortFunc(c.closed, func(a, b tally) int { return bytes.Compare(a.prefix, b.prefix) })
	m := &api.LargestPrefixes{Bytes: c.total.Bytes, Keys: c.total.Keys}
	for _, t := range c.closed {
		m.Prefixes = append(m.Prefixes, &api.PrefixUsage{Prefix: t.prefix, Bytes: t.Bytes, Keys: t.Keys})
	}
	return m
}
