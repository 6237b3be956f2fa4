package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// An Importer rebuilds a state from the chunks of a chain.
type Importer interface {
	// Import takes the next chunk, which is valid only until it returns.
	Import(chunk []byte) error
	// Reset forgets everything.
	Reset()
}

// A Settler is an Importer that may still be working on a chunk after Import has returned.
type Settler interface {
	// Settle waits for that work, and returns the first error since it was last called.
	Settle() error
}

// Load imports the longest sound chain in the folder into an empty Importer, and
// says in sentences what it found corrupt or missing. It alters nothing; call
// Tidy before writing to the chain.
func Load(fs vfs.FS, into Importer) (c *Chain, report []string, err error) {
	names, err := fs.List()
	if err != nil {
		return nil, nil, err
	}
	c = &Chain{fs: fs}
	c.setLatest(trailer{})
	for numbers := vfs.Numbers(names, filePrefix); len(numbers) > 0; {
		bad, err := c.load(numbers, into)
		if err == nil {
			break
		}
		if _, ok := errors.AsType[damage](err); !ok {
			return nil, nil, fmt.Errorf("checkpoint file %s: %w", fileName(bad), err)
		}
		report = append(report, fmt.Sprintf("The checkpoint file %s %v.", fileName(bad), err))
		i, exists := slices.BinarySearch(numbers, bad)
		if exists {
			c.evidence = cmp.Or(c.evidence, fileName(bad))
		}
		numbers = numbers[:i]
		into.Reset()
	}
	return c, report, nil
}

// load imports the chain that ends in the last of numbers, or names the file that prevents it.
func (c *Chain) load(numbers []uint64, into Importer) (bad uint64, err error) {
	newest := numbers[len(numbers)-1]
	last, _, err := readFile(c.fs, newest, nil)
	if err != nil {
		return newest, err
	}
	var before, loaded Prefix
	for number := last.base; number <= newest; number++ {
		if _, exists := slices.BinarySearch(numbers, number); !exists {
			return number, damage("is missing")
		}
		t, size, err := readFile(c.fs, number, into.Import)
		if err != nil {
			return number, err
		}
		if s, ok := into.(Settler); ok {
			if err := s.Settle(); err != nil {
				return number, unimportable(err)
			}
		}
		if t.base != last.base {
			return number, damage("belongs to another chain")
		}
		before, loaded = loaded, Prefix{t.Cursor, loaded.Bytes + size}
	}
	c.setLatest(last)
	c.bytes, c.beforeLast = loaded.Bytes, before
	return 0, nil
}

// Tidy sets aside a file that Load found damaged, and removes all others that are
// not part of the chain. It destroys evidence, so record any damage first.
func (c *Chain) CollectGarbage() error {
	if c.evidence != "" {
		if err := c.fs.Rename(c.evidence, DamagedName); err != nil {
			return err
		}
		c.evidence = ""
	}
	if err := c.removeStrays(); err != nil {
		return err
	}
	// Their numbers will be used again, so the strays must not come back.
	return c.fs.SyncDir()
}
