package client_test

import (
	"log"
	"testing"

	"go.uber.org/goleak"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestMain(m *testing.M) {
	localtest.Main(m)
	if err := goleak.Find(); err != nil {
		log.Fatal(err)
	}
}
