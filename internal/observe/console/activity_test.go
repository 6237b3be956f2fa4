package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

func TestKeysAreShownOnlyOnThisMachineUnlessAnyoneMaySeeThem(t *testing.T) {
	ask := func() ([]top.Answer, error) {
		return []top.Answer{{Activity: &api.Activity{Samples: []*api.SampledCall{{Key: []byte("secret"), Work: 1, Calls: 1}}}}}, nil
	}
	for _, c := range []struct {
		from, host       string
		forAnyone, shown bool
	}{
		{"127.0.0.1:9", "localhost:2381", false, true},
		{"[::1]:9", "[::1]", false, true},
		{"192.0.2.1:9", "localhost:2381", false, false},
		{"127.0.0.1:9", "proxy.example", false, false},
		{"192.0.2.1:9", "replica.example", true, true},
	} {
		mux, page := http.NewServeMux(), httptest.NewRecorder()
		(&ActivityPanel{Ask: ask, ForAnyone: c.forAnyone}).Register(mux)
		request := httptest.NewRequest(http.MethodGet, "/activity.json", nil)
		request.RemoteAddr, request.Host = c.from, c.host
		if mux.ServeHTTP(page, request); strings.Contains(page.Body.String(), "secret") != c.shown {
			t.Errorf("%+v got %s", c, page.Body)
		}
	}
}
