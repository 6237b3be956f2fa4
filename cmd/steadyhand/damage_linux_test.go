//go:build !race

package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const soundValue = "the owner is scheduler-4, QZXJ-QZXJ"

// damageMemory flips a bit in each copy of some text that a replica holds.
func damageMemory(t *testing.T, c *local.Cluster, replica int, text string) {
	t.Helper()
	process := fmt.Sprint("/proc/", c.PID(replica))
	memory, err := os.OpenFile(process+"/mem", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("it needs to write to a child's memory: %v", err)
	}
	defer memory.Close()
	pages, err := os.Open(process + "/pagemap")
	must(t, err)
	defer pages.Close()
	maps, err := os.ReadFile(process + "/maps")
	must(t, err)
	flips := 0
	block := make([]byte, 1<<20)
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		if _, err := fmt.Sscanf(line, "%x-%x rw", &from, &to); err != nil {
			continue
		}
		for ; from < to; from += int64(len(block)) {
			if !isResident(pages, from, len(block)) {
				continue
			}
			n, _ := memory.ReadAt(block[:min(int64(len(block)), to-from)], from) // It may have been unmapped since.
			for at := bytes.Index(block[:n], []byte(text)); at >= 0; at = bytes.Index(block[:n], []byte(text)) {
				block[at] ^= 1
				_, err := memory.WriteAt(block[at:at+1], from+int64(at))
				must(t, err)
				flips++
			}
		}
	}
	if flips == 0 {
		t.Fatal("the value is not in the replica's memory")
	}
}

// isResident reports whether any page of a block is. The top bit of each page's eight bytes in a pagemap says so.
func isResident(pagemap *os.File, from int64, length int) bool {
	flags := make([]byte, 8*length/os.Getpagesize())
	n, _ := pagemap.ReadAt(flags, 8*from/int64(os.Getpagesize()))
	for top := 7; top < n; top += 8 {
		if flags[top]&0x80 != 0 {
			return true
		}
	}
	return false
}

// B1503. Whatever first uses the value, the replica mends itself, in the same process, and says so.
func TestAReplicaMendsItsDamagedMemory(t *testing.T) {
	for name, test := range map[string]struct {
		replicas int
		use      func(t *testing.T, c *local.Cluster, damaged int)
	}{
		"a read at a sole replica": {1, func(*testing.T, *local.Cluster, int) {}},
		"HashKV": {3, func(t *testing.T, c *local.Cluster, damaged int) {
			endpoint := c.Endpoints()[damaged]
			_, _ = connect(t, endpoint).HashKV(patient(t), endpoint, 0) // It may fail, as at any restart.
			awaitStatus(t, c, 1, "damaged in memory")
		}},
		"a backup": {3, func(t *testing.T, c *local.Cluster, damaged int) {
			file := filepath.Join(t.TempDir(), "backup")
			if _, _, code := steadyhand(t, "snapshot", "save", file, "--endpoints", c.Endpoints()[damaged]); code != 0 {
				if _, err := os.Stat(file); err == nil {
					t.Error("a failed backup has left a file")
				}
			} else if _, stderr, code := steadyhand(t, "snapshot", "status", file); code != 0 {
				t.Errorf("a backup that was saved is of no use: %s", stderr)
			}
			awaitStatus(t, c, 1, "damaged in memory")
		}},
		"a peer with an empty disk": {3, func(t *testing.T, c *local.Cluster, damaged int) {
			emptied := (damaged + 1) % 3
			if leader, _ := c.Leader(patient(t)); leader == emptied {
				emptied = (damaged + 2) % 3
			}
			must(t, c.Wipe(emptied))
			must(t, c.Restart(emptied))
			must(t, c.WaitServing(patient(t)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, test.replicas)
			_, err := connect(t, c.Endpoints()...).Put(patient(t), "owner", soundValue)
			must(t, err)
			// The log writes its last block again from memory, so the damage would otherwise reach the disk too.
			_, err = connect(t, c.Endpoints()...).Put(patient(t), "filler", strings.Repeat("x", 64<<10))
			must(t, err)
			requireSound := func() {
				t.Helper()
				for _, endpoint := range c.Endpoints() {
					got, err := connect(t, endpoint).Get(patient(t), "owner")
					must(t, err)
					if value := string(got.Kvs[0].Value); value != soundValue {
						t.Fatalf("%s answers %q", endpoint, value)
					}
				}
			}
			requireSound()
			leader, err := c.Leader(patient(t))
			must(t, err)
			damaged := (leader + 1) % test.replicas
			damageMemory(t, c, damaged, soundValue)

			test.use(t, c, damaged)
			requireSound()
			must(t, c.Crashed())
			awaitStatus(t, c, 1, "damaged in memory")
			if !strings.Contains(c.Log(damaged), "damaged in memory") {
				t.Errorf("its log does not tell:\n%s", c.Log(damaged))
			}
			eventually(t, func() error {
				return requireMetric("http://"+c.Endpoints()[damaged], "steadyhand_memory_damage_restarts_total 1")
			})
		})
	}
}

// B1740. A checkpoint is the same export, and a sole replica has nothing else to start from.
func TestNoBackupIsSavedWithADamagedLeaseOrRole(t *testing.T) {
	const leaseID = "QZXJ-ZQX"
	for name, text := range map[string]string{"lease": leaseID, "role": soundValue} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, 1)
			client := connect(t, c.Endpoints()...)
			grant := &pb.LeaseGrantRequest{ID: int64(binary.NativeEndian.Uint64([]byte(leaseID))), TTL: 3600}
			_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(patient(t), grant)
			must(t, err)
			_, err = client.RoleAdd(patient(t), soundValue)
			must(t, err)
			_, err = client.Put(patient(t), "filler", strings.Repeat("x", 64<<10))
			must(t, err)
			damageMemory(t, c, 0, text)

			file := filepath.Join(t.TempDir(), "backup")
			eventually(t, func() error {
				if _, stderr, code := steadyhand(t, "snapshot", "save", file, "--endpoints", c.Endpoints()[0]); code != 0 {
					return fmt.Errorf("no backup is saved: %s", stderr)
				}
				return nil
			})
			if _, stderr, code := steadyhand(t, "snapshot", "restore", file, "--data-dir", filepath.Join(t.TempDir(), "restored")); code != 0 {
				t.Fatalf("a backup that was saved cannot be restored: %s", stderr)
			}
			awaitStatus(t, c, 1, "damaged in memory")
		})
	}
}

// B2561. Each case sets something up, and returns a question whose answer rests on it.
func TestNoAnswerRestsOnADamagedLeaseRoleOrKeptResult(t *testing.T) {
	const ttl = 0x51_5a_58_4a
	fill := func(t *testing.T, cli *clientv3.Client) error { // so that the damage does not reach the log's last block
		return failure(cli.Put(patient(t), "filler", strings.Repeat("x", 64<<10)))
	}
	cases := map[string]func(*testing.T, *local.Cluster) (damage string, ask func() error){
		"lease": func(t *testing.T, c *local.Cluster) (string, func() error) {
			cli := connect(t, c.Endpoints()...)
			granted, err := cli.Grant(patient(t), ttl)
			must(t, errors.Join(err, fill(t, cli)))
			return string(binary.NativeEndian.AppendUint64(nil, ttl)), func() error {
				got, err := cli.TimeToLive(patient(t), granted.ID)
				if err == nil && got.GrantedTTL != ttl {
					t.Fatalf("the lease was granted %d s, and says %d", ttl, got.GrantedTTL)
				}
				return err
			}
		},
		"role": func(t *testing.T, c *local.Cluster) (string, func() error) {
			cli, ctx := connect(t, c.Endpoints()...), patient(t)
			must(t, errors.Join(
				failure(cli.UserAdd(ctx, "root", "root")), failure(cli.UserGrantRole(ctx, "root", "root")), failure(cli.RoleAdd(ctx, "reader")),
				failure(cli.RoleGrantPermission(ctx, "reader", soundValue, "", clientv3.PermissionType(clientv3.PermRead))),
				failure(cli.UserAdd(ctx, "ann", "ann")), failure(cli.UserGrantRole(ctx, "ann", "reader")),
				fill(t, cli), failure(cli.AuthEnable(ctx))))
			login, err := cli.Authenticate(ctx, "ann", "ann")
			must(t, err)
			return soundValue, func() error {
				_, err := cli.Get(metadata.AppendToOutgoingContext(patient(t), "token", login.Token), soundValue)
				if errors.Is(err, rpctypes.ErrPermissionDenied) {
					t.Fatal("a permitted read is denied")
				}
				return err
			}
		},
		"kept result": func(t *testing.T, c *local.Cluster) (string, func() error) {
			cli := connect(t, c.Endpoints()...)
			must(t, failure(cli.Put(patient(t), "owner", soundValue)))
			name := fmt.Sprint("damage:1:", inspect(t, c, 0).Applied)
			ask := func() error {
				request := &pb.PutRequest{Key: []byte("owner"), PrevKv: true}
				got, err := pb.NewKVClient(cli.ActiveConnection()).Put(metadata.AppendToOutgoingContext(patient(t), api.RequestIDKey, name), request)
				if err == nil && string(got.PrevKv.GetValue()) != soundValue {
					t.Fatalf("the put replaced %q", got.PrevKv.GetValue())
				}
				return err
			}
			must(t, errors.Join(ask(), fill(t, cli)))
			return soundValue, ask
		},
	}
	for name, setUp := range cases {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, 1, "--bcrypt-cost", "4")
			damage, ask := setUp(t, c)
			damageMemory(t, c, 0, damage)
			eventually(t, ask)
			must(t, logged(c.Log(0), "damaged in memory"))
		})
	}
}

func requireMetric(url, line string) error {
	response, err := http.Get(url + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Contains(text, []byte(line)) {
		err = fmt.Errorf("the metrics lack %q", line)
	}
	return err
}
