package main

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// connectLarge lifts the client's own limit on requests.
func connectLarge(t *testing.T, library func(clientv3.Config) (*clientv3.Client, error), endpoints ...string) *clientv3.Client {
	cli, err := library(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), MaxCallSendMsgSize: 1 << 30})
	must(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

func ownLibrary(cfg clientv3.Config) (*clientv3.Client, error) { return client.New(cfg) }

func relayFor(t *testing.T, endpoints []string, flags ...string) (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l.Close()
	address = l.Addr().String()
	args := append([]string{"relay", "--endpoints", strings.Join(endpoints, ","), "--listen-client-urls", "http://" + address}, flags...)
	relay := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	must(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() })
	eventually(t, func() error { _, err := connect(t, address).Get(patient(t), "k"); return err })
	return address
}

func overHTTP(t *testing.T, method, place, body string) (code int, answer string) {
	t.Helper()
	request, err := http.NewRequestWithContext(patient(t), method, "http://"+place, strings.NewReader(body))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

func putsOf(prefix string, keys int, value string) (ops []clientv3.Op) {
	for i := range keys {
		ops = append(ops, clientv3.OpPut(fmt.Sprint(prefix, i), value))
	}
	return ops
}

func TestRaisedLimitsOnRequestsHoldEverywhere(t *testing.T) {
	const limit, ops = 10 << 20, 10_000
	sizeFlag := fmt.Sprint("--max-request-bytes=", limit)
	c := localtest.Start(t, 3, sizeFlag, fmt.Sprint("--max-txn-ops=", ops), "--memory-budget=512MiB")
	relay := relayFor(t, c.Endpoints(), sizeFlag)
	value := strings.Repeat("v", limit-100)
	for way, cli := range map[string]*clientv3.Client{
		"gRPC":            connectLarge(t, clientv3.New, c.Endpoints()...),
		"native":          connectLarge(t, ownLibrary, c.Endpoints()...),
		"gRPC, relayed":   connectLarge(t, clientv3.New, relay),
		"native, relayed": connectLarge(t, ownLibrary, relay),
	} {
		t.Run(way, func(t *testing.T) {
			ctx := patient(t)
			first, err := cli.Put(ctx, "large", value)
			must(t, err)
			events := cli.Watch(ctx, "large", clientv3.WithRev(first.Header.Revision+1), clientv3.WithPrevKV())
			second, err := cli.Put(ctx, "large", value+way, clientv3.WithPrevKV())
			must(t, err)
			seen := <-events
			must(t, seen.Err())
			if e := seen.Events[0]; string(second.PrevKv.Value) != value || string(e.PrevKv.Value) != value || string(e.Kv.Value) != value+way {
				t.Errorf("revision %d replaced %d bytes, and an event at %d shows %d replacing %d",
					second.Header.Revision, len(second.PrevKv.Value), e.Kv.ModRevision, len(e.Kv.Value), len(e.PrevKv.Value))
			}
			if _, err := cli.Put(ctx, "large", value+strings.Repeat("v", 100)); !errors.Is(err, rpctypes.ErrRequestTooLarge) {
				t.Errorf("a put over the limit got %v", err)
			}
			_, err = cli.Txn(ctx).Then(putsOf(way+"/", ops, "v")...).Commit()
			must(t, err)
			if _, err := cli.Txn(ctx).Then(putsOf("over/", ops+1, "v")...).Commit(); !errors.Is(err, rpctypes.ErrTooManyOps) {
				t.Errorf("a transaction over the limit got %v", err)
			}
		})
	}
	put := `{"key": "bGFyZ2U=", "value": "` + base64.StdEncoding.EncodeToString([]byte(value)) + `"}`
	for _, address := range []string{c.Endpoints()[0], relay} {
		if code, answer := overHTTP(t, http.MethodPost, address+"/v3/kv/put", put); code != http.StatusOK {
			t.Errorf("a put in JSON got %s", answer)
		}
	}
	// One replica copies the state and starts again from its checkpoint, and another from its log.
	c.Kill(2)
	must(t, c.Wipe(2))
	for _, i := range []int{2, 2, 1} {
		c.Kill(i)
		must(t, c.Restart(i))
		must(t, c.WaitServing(patient(t), i))
		all, err := connect(t, c.Endpoints()[i]).Get(patient(t), "", clientv3.WithPrefix(), clientv3.WithCountOnly())
		must(t, err)
		got, err := connectLarge(t, clientv3.New, c.Endpoints()[i]).Get(patient(t), "large")
		must(t, err)
		if all.Count != 4*ops+1 || string(got.Kvs[0].Value) != value {
			t.Errorf("replica %d has %d keys, and a value of %d bytes", i, all.Count, len(got.Kvs[0].Value))
		}
	}
}

func TestARequestOverTheReplicasLimitIsRefusedWhateverTheSendersLimit(t *testing.T) {
	c := localtest.Start(t, 1)
	relay := relayFor(t, c.Endpoints(), "--max-request-bytes=33554432")
	for _, address := range []string{c.Endpoints()[0], relay} {
		_, err := connectLarge(t, ownLibrary, address).Put(patient(t), "k", strings.Repeat("v", 5<<20))
		if !errors.Is(err, rpctypes.ErrRequestTooLarge) {
			t.Errorf("the put got %v", err)
		}
	}
}

// At this budget, long reads have 32 MiB of their own.
func TestALargeReadIsServed(t *testing.T) {
	const batches, keys = 50, 5000
	c := localtest.Start(t, 1, "--memory-budget=512MiB")
	address := c.Endpoints()[0]
	own := connect(t, address)
	for i := range batches {
		_, err := own.Txn(patient(t)).Then(putsOf(fmt.Sprint("a/", i, "/"), keys/batches, strings.Repeat("v", 10_000))...).Commit()
		must(t, err)
	}
	for _, cli := range []*clientv3.Client{own, connectLarge(t, clientv3.New, address), connect(t, relayFor(t, c.Endpoints()))} {
		whole, err := cli.Get(patient(t), "a/", clientv3.WithPrefix())
		must(t, err)
		if len(whole.Kvs) != keys || whole.More {
			t.Fatalf("a range without a limit gave %d keys", len(whole.Kvs))
		}
		// B1500: a page is as long as its limit, though that is more than long reads have.
		const limit = keys - 100
		page, err := cli.Get(patient(t), "a/", clientv3.WithPrefix(), clientv3.WithLimit(limit))
		must(t, err)
		txn, err := cli.Txn(patient(t)).Then(clientv3.OpGet("a/", clientv3.WithPrefix(), clientv3.WithLimit(limit))).Commit()
		must(t, err)
		for _, got := range []*clientv3.GetResponse{page, (*clientv3.GetResponse)(txn.Responses[0].GetResponseRange())} {
			if len(got.Kvs) != limit || !got.More || got.Count != keys || string(got.Kvs[limit-1].Key) != string(whole.Kvs[limit-1].Key) {
				t.Fatalf("a page has %d keys of %d, and more is %v", len(got.Kvs), got.Count, got.More)
			}
		}
	}
	_, answer := overHTTP(t, http.MethodPost, address+"/v3/kv/range", `{"key": "YS8=", "range_end": "YTA=", "limit": 10000}`)
	if strings.Count(answer, `"key"`) != keys {
		t.Errorf("in JSON the range got %.200s", answer)
	}
}

func TestAFullStoreSaysSo(t *testing.T) {
	for limit, flag := range map[string]string{"state_in_memory": "--quota-backend-bytes=8GiB", "keys_and_values": "--quota-backend-bytes=4MiB"} {
		t.Run(limit, func(t *testing.T) {
			c := localtest.Start(t, 1, "--memory-budget=512MiB", "--max-txn-ops=2000", flag)
			cli := connect(t, c.Endpoints()...)
			var err error
			for i := 0; err == nil; i++ {
				_, err = cli.Txn(patient(t)).Then(putsOf(fmt.Sprint(i, "/"), 2000, strings.Repeat("v", 30))...).Commit()
			}
			if !errors.Is(err, rpctypes.ErrNoSpace) {
				t.Fatal(err)
			}
			eventually(t, func() error {
				_, page := overHTTP(t, http.MethodGet, c.Endpoints()[0]+"/metrics", "")
				gauge := func(pattern string) (value float64) {
					if found := regexp.MustCompile(`(?m)^` + pattern + `.* (\S+)$`).FindStringSubmatch(page); found != nil {
						value, _ = strconv.ParseFloat(found[1], 64)
					}
					return value
				}
				status, err := cli.Status(patient(t), c.Endpoints()[0])
				must(t, err)
				for name, used := range map[string]float64{
					"etcd's gauges": gauge("etcd_mvcc_db_total_size_in_bytes") / gauge("etcd_server_quota_backend_bytes"),
					"the queue":     gauge("steadyhand_queue_depth.*"+limit) / gauge("steadyhand_queue_limit.*"+limit),
					"the status":    float64(status.DbSize) / float64(status.DbSizeQuota),
				} {
					if isFull := used > 0.95 && used < 1.05; !isFull {
						return fmt.Errorf("by %s, %.2f is used", name, used)
					}
				}
				for _, line := range []string{`"nearly out of space.*`, `"out of space.*`} {
					if !regexp.MustCompile(line + limit).MatchString(c.Log(0)) {
						return fmt.Errorf("the log has no line like %s", line)
					}
				}
				return nil
			})
		})
	}
}
