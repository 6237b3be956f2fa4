package memlog

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// B2434. Fields are encoded in the order of their numbers, and HoldsChange looks only at the first.
func TestNoFieldThatCanGoWithAChangeComesBeforeIt(t *testing.T) {
	fields := new(wire.Entry).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); field.Name() {
		case "batches", "tick", "rejoins":
		default:
			if field.Number() < fields.ByName("change").Number() {
				t.Errorf("%s would hide a change", field.Name())
			}
		}
	}
}
