//go:build assertions

package invariant

func init() { Strict = true }
