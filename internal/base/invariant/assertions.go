//go:build assertions

package invariant

func init() { Enabled = true }
