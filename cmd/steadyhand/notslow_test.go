package main

import (
	"fmt"
	"testing"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

func TestAStarvedRelayFailsItsHealthCheckOnlyWhileAnotherIsWell(t *testing.T) {
	c := localtest.Start(t, 1)
	hungry := namedRelay(t, c, "hungry")
	stock := connectStock(t, []string{hungry.Endpoint()})
	defer keepWriting(t, stock)()
	reports := func(name string, want healthpb.HealthCheckResponse_ServingStatus) error {
		resp, err := healthpb.NewHealthClient(stock.ActiveConnection()).Check(patient(t), &healthpb.HealthCheckRequest{Service: name})
		if resp.GetStatus() != want {
			return fmt.Errorf("the check of %q gave %v: %w", name, resp, err)
		}
		return nil
	}
	feed := starve(t, hungry)
	defer feed()
	awaitReport(t, c, "The relay hungry is short of CPU")
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		must(t, reports(etcdapi.NotSlowService, healthpb.HealthCheckResponse_SERVING))
	}

	namedRelay(t, c, "other")
	eventually(t, func() error { return reports(etcdapi.NotSlowService, healthpb.HealthCheckResponse_NOT_SERVING) })
	must(t, reports("", healthpb.HealthCheckResponse_SERVING))
	feed()
	eventually(t, func() error { return reports(etcdapi.NotSlowService, healthpb.HealthCheckResponse_SERVING) })
}
