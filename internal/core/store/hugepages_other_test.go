//go:build !linux

package store

import "testing"

func forbidHugePages(testing.TB) {}
