package main

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// addMember adds a member with the name and address of replica i of host, and returns the flags to start it with.
func addMember(t *testing.T, c, host *local.Cluster, i int) []string {
	t.Helper()
	return strings.Fields(joiningFlags.FindString(member(t, c, 0, "add", host.Name(i), "--peer-urls", host.PeerURL(i))))
}

func putValue(t *testing.T, c *local.Cluster, via int, value string) {
	t.Helper()
	_, err := connect(t, c.Endpoints()[via]).Put(patient(t), "k", value)
	must(t, err)
}

func awaitVoters(t *testing.T, c *local.Cluster, via, want int) {
	t.Helper()
	eventually(t, func() error {
		if list := member(t, c, via, "list"); strings.Count(list, "voter") != want {
			return errors.New(list)
		}
		return nil
	})
}

// grownFromOne returns a cluster of three voters, which the first founded alone.
func grownFromOne(t *testing.T) *local.Cluster { return growToThree(t, localtest.Start(t, 1)) }

func growToThree(t *testing.T, c *local.Cluster) *local.Cluster {
	for range 2 {
		i := spare(t, c)
		must(t, c.RestartWith(i, addMember(t, c, c, i)...))
		must(t, c.WaitServing(patient(t), i))
	}
	awaitVoters(t, c, 0, 3)
	putValue(t, c, 0, "v")
	return c
}

// awaitRefusal waits until a replica does not serve, and says why. It gives up if the replica serves for long.
func awaitRefusal(t *testing.T, c *local.Cluster, i int, why string) {
	t.Helper()
	served := 0
	eventually(t, func() error {
		status, err := client.Inspect(patient(t), c.Endpoints()[i], nil)
		if status.GetServing() {
			if served++; served > 400 {
				t.Fatalf("%s goes on serving", c.Name(i))
			}
		}
		if err == nil && (status.Serving || !strings.Contains(status.Waiting, why)) {
			err = fmt.Errorf("%s says %v", c.Name(i), status)
		}
		return err
	})
}

// stamp makes a replica's folder that of one which was stopped just after it learnt who it is.
func stamp(t *testing.T, dir string, id datadir.Identity) {
	folder, err := vfs.OS(dir)
	must(t, err)
	files, _, err := datadir.Open(folder, id, datadir.Options{}, replica.Machine(store.New()))
	must(t, err)
	must(t, errors.Join(files.Close(), folder.Close()))
}

func TestAnExistingMemberNeverFounds(t *testing.T) {
	c := grownFromOne(t)
	was := inspect(t, c, 0)
	for i := range 3 {
		c.Kill(i)
	}
	must(t, c.Wipe(0))
	stamp(t, c.DataDir(0), datadir.Identity{ClusterID: was.ClusterId, MemberID: was.MemberId, Name: c.Name(0)})
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	time.Sleep(time.Second) // it would have elected itself
	awaitRefusal(t, c, 0, "cannot found a cluster")
	must(t, c.Restart(1))
	must(t, c.Restart(2))
	requireValue(t, c, "v", 0, 1, 2)
}

// restartUnheard starts the emptied founder while the others are frozen, and reports whether it serves.
func restartUnheard(t *testing.T, c *local.Cluster) (serves bool) {
	must(t, c.Pause(1))
	must(t, c.Pause(2))
	must(t, c.Wipe(0))
	must(t, c.Restart(0))
	return c.WaitServing(patient(t), 0) == nil
}

func TestAFounderThatFoundedAgainStopsWhenItIsCalled(t *testing.T) {
	c := grownFromOne(t)
	restartUnheard(t, c)
	must(t, c.Resume(1))
	must(t, c.Resume(2))
	awaitRefusal(t, c, 0, "has founded a second cluster")
	requireValue(t, c, "v", 1, 2)

	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	requireValue(t, c, "v", 0)
}

func TestFormerFoundersThatFoundedAgainAllStop(t *testing.T) {
	c := localtest.Start(t, 3)
	a, b := replaceMember(t, c, 1), replaceMember(t, c, 2)
	putValue(t, c, a, "v")
	must(t, c.Pause(a))
	must(t, c.Pause(b))
	for i := range 3 {
		must(t, c.Wipe(i))
	}
	for i := range 3 {
		must(t, c.Restart(i))
	}
	must(t, c.WaitServing(patient(t), 0, 1, 2))
	must(t, c.Resume(a))
	must(t, c.Resume(b))
	for i := range 3 {
		awaitRefusal(t, c, i, "has founded a second cluster")
	}
	requireValue(t, c, "v", a, b)
}

// twoClusters returns one whose last member is dead, and another with other names and addresses.
func twoClusters(t *testing.T) (former, wanted *local.Cluster) {
	former, wanted = localtest.Start(t, 3), localtest.Start(t, 1)
	putValue(t, former, 0, "former")
	putValue(t, wanted, 0, "wanted")
	former.Kill(2)
	return former, wanted
}

func TestANewcomerIgnoresAClusterThatStillListsItsAddress(t *testing.T) {
	former, wanted := twoClusters(t)
	flags := addMember(t, wanted, former, 2)
	must(t, wanted.Pause(0))
	must(t, former.Wipe(2))
	must(t, former.RestartWith(2, flags...))
	awaitRefusal(t, former, 2, "names none of its other members")
	must(t, wanted.Resume(0))
	requireValue(t, former, "wanted", 2)
}

func TestAnEmptyMemberIgnoresAClusterWithAnotherToken(t *testing.T) {
	c := localtest.Start(t, 3, "--initial-cluster-token", "old")
	must(t, c.Wipe(2))
	must(t, c.RestartWith(2, "--initial-cluster-state", "existing", "--initial-cluster-token", "new"))
	awaitRefusal(t, c, 2, "another --initial-cluster-token")
}

func TestExistingDoesNotTakeAnotherClustersFolder(t *testing.T) {
	former, wanted := twoClusters(t)
	mustRefuse(t, "belongs to another cluster", serveAnywhere(append(addMember(t, wanted, former, 2), "--data-dir", former.DataDir(2))...)...)
}

func TestAnAddedMembersFlagsStillWorkWhenAllThatTheyNameAreGone(t *testing.T) {
	c := localtest.Start(t, 1)
	first := replaceMember(t, c, 0)
	c.Kill(0)
	for range 2 {
		i := spare(t, c)
		told := member(t, c, first, "add", c.Name(i), "--peer-urls", c.PeerURL(i))
		must(t, c.RestartWith(i, strings.Fields(joiningFlags.FindString(told))...))
		must(t, c.WaitServing(patient(t), i))
	}
	awaitVoters(t, c, first, 3)
	putValue(t, c, first, "v")
	must(t, c.Restart(first))
	requireValue(t, c, "v", first)
	must(t, c.Wipe(first))
	must(t, c.Restart(first))
	requireValue(t, c, "v", first)
}

func TestAFolderFromBeforeTheOthersWereReplacedFitsFlagsThatNameTheirSuccessors(t *testing.T) {
	c := localtest.Start(t, 3)
	putValue(t, c, 2, "old")
	c.Kill(2)
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(2))))
	must(t, c.Restart(2))
	must(t, c.WaitServing(patient(t), 2))
	present := c.Name(2) + "=" + c.PeerURL(2)
	for i := range 2 {
		next := replaceMember(t, c, i)
		c.Kill(i)
		present += "," + c.Name(next) + "=" + c.PeerURL(next)
	}
	putValue(t, c, 2, "new")
	c.Kill(2)
	must(t, c.RestartWith(2, "--data-dir", old, "--initial-cluster-state", "existing", "--initial-cluster", present))
	must(t, c.WaitServing(patient(t), 2))
	requireValue(t, c, "new", 2)
}

func TestANewcomerMayNotHaveTheNameOfTheOnlyMember(t *testing.T) {
	c := localtest.Start(t, 1)
	where := []string{"--peer-urls", c.PeerURL(spare(t, c)), "--endpoints", c.Endpoints()[0]}
	mustRefuse(t, "another name", append([]string{"member", "add", c.Name(0)}, where...)...)
	mustRefuse(t, "another name", append([]string{"member", "replace", c.Name(0), c.Name(0)}, where...)...)
	if list := member(t, c, 0, "list"); strings.Contains(list, "learner") {
		t.Errorf("it was added all the same:\n%s", list)
	}
}

func TestAMovedMemberReturnsFromALostDisk(t *testing.T) {
	c := localtest.Start(t, 3)
	founders, moved := fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2)), spare(t, c)
	_, err := connect(t, c.Endpoints()[0]).MemberUpdate(patient(t), inspect(t, c, 2).MemberId, []string{c.PeerURL(moved)})
	must(t, err)
	c.Kill(2)
	putValue(t, c, 0, "v")
	must(t, c.RestartWith(moved, "--name", c.Name(2), "--initial-cluster-state", "existing", "--initial-cluster", founders))
	requireValue(t, c, "v", moved)
}

func TestANewcomerThatNobodyCallsIsAliveAndStops(t *testing.T) {
	s := startSecured(t, 1)
	i := spare(t, s.Cluster)
	must(t, s.RestartWith(i, "--initial-cluster-state", "existing", "--initial-cluster", "r1="+s.PeerURL(0)+",r2="+s.PeerURL(i)))
	web := http.Client{Transport: &http.Transport{TLSClientConfig: s.guest}, Timeout: time.Second}
	eventually(t, func() error {
		resp, err := web.Get("https://" + s.Endpoints()[i] + "/livez")
		if err == nil && resp.Body.Close() == nil && resp.StatusCode != http.StatusOK {
			err = errors.New(resp.Status)
		}
		return err
	})
	must(t, syscall.Kill(s.PID(i), syscall.SIGTERM))
	eventually(t, func() error {
		if syscall.Kill(s.PID(i), 0) == nil {
			return errors.New("it runs on")
		}
		return nil
	})
	must(t, s.Restart(i)) // or its end would count as a crash
}

func TestANewcomerJoinsOverTLSWithTwoListenersAndIdleCallers(t *testing.T) {
	s := startSecured(t, 1)
	i := spare(t, s.Cluster)
	must(t, s.RestartWith(i, "--initial-cluster-state", "existing", "--initial-cluster", "r1="+s.PeerURL(0)+",r2="+s.PeerURL(i),
		"--listen-peer-urls", "https://127.0.0.1:0"))
	eventually(t, func() error { return logged(s.Log(i), "waiting to be called") })
	for range 15 { // more than the test has time for, if each is waited for in turn
		dial(t, strings.TrimPrefix(s.PeerURL(i), "https://"), nil)
	}
	s.do(s.root.MemberAddAsLearner(patient(t), []string{s.PeerURL(i)}))
	must(t, s.WaitServing(patient(t), i))
}

func TestAClusterFoundedAgainLeavesTheOldBackupsAlone(t *testing.T) {
	dir := t.TempDir()
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=1s", "--backup-keep=1")
	awaitBackups := func(n int) {
		eventually(t, func() error {
			if strings.Count(c.Log(0), "backup saved") < n {
				return errors.New("too few backups were saved")
			}
			return nil
		})
	}
	awaitBackups(1)
	must(t, c.Wipe(0))
	old, _ := filepath.Glob(filepath.Join(dir, "*.snapshot"))
	must(t, c.Restart(0))
	awaitBackups(strings.Count(c.Log(0), "backup saved") + 2)
	for _, file := range old {
		_, err := os.Stat(file)
		must(t, err)
	}
}

func TestCommandsRefuseTheEndpointsOfTwoClusters(t *testing.T) {
	a, b := localtest.Start(t, 1), localtest.Start(t, 1)
	refuse := func(endpoints ...string) {
		t.Helper()
		both := "--endpoints=" + strings.Join(endpoints, ",")
		mustRefuse(t, "different clusters", "snapshot", "save", "backup", both, "--timeout", patience.String())
		mustRefuse(t, "different clusters", "member", "add", "new", "--peer-urls", "http://127.0.0.1:1", both, "--timeout", patience.String())
	}
	refuse(a.Endpoints()[0], b.Endpoints()[0])

	twin := spare(t, a) // it has the same ID
	must(t, a.RestartWith(twin, "--name", a.Name(0), "--initial-cluster", a.Name(0)+"="+a.PeerURL(0)))
	must(t, a.WaitServing(patient(t), twin))
	refuse(a.Endpoints()...)
}

func TestANewcomerGivesUpTheIDOfARemovedMember(t *testing.T) {
	c := localtest.Start(t, 3)
	removed := inspect(t, c, 2)
	member(t, c, 0, "remove", c.Name(2))
	must(t, c.Wipe(2))
	putValue(t, c, 0, "v")
	flags := addMember(t, c, c, 2)
	// As if it had first been called by a member that had missed all that.
	stamp(t, c.DataDir(2), datadir.Identity{ClusterID: removed.ClusterId, MemberID: removed.MemberId, Name: c.Name(2)})
	must(t, c.RestartWith(2, flags...))
	requireValue(t, c, "v", 2)
}

func TestARestoredMajorityGoesOnBesideAKeptFolder(t *testing.T) {
	c, file := localtest.Start(t, 3), filepath.Join(t.TempDir(), "backup")
	putValue(t, c, 0, "v")
	snapshotJSON(t, "save", file, endpointsFlag(c))
	c.Kill(2)
	kept := contents(t, c.DataDir(2))
	founders := fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2))
	for i := range 2 {
		must(t, c.Wipe(i))
		snapshotJSON(t, "restore", file, "--name", c.Name(i), "--data-dir", c.DataDir(i), "--initial-cluster", founders, "--initial-cluster-token", "new")
	}
	for i := range 2 {
		must(t, c.RestartWith(i, "--initial-cluster-token", "new"))
		awaitRefusal(t, c, i, "r3")
	}
	must(t, c.RestartWith(2, "--initial-cluster-token", "new"))
	requireValue(t, c, "v", 0, 1)
	awaitRefusal(t, c, 2, "belongs to another cluster")
	if !bytes.Equal(kept, contents(t, c.DataDir(2))) {
		t.Error("the kept folder was changed")
	}
	must(t, c.Wipe(2))
	must(t, c.Restart(2))
	requireValue(t, c, "v", 2)
}

// Flags that give no token cannot refute a folder's, just as none can refute a folder that records none.
func TestARestoredMajorityGoesOnBesideAFolderThatTheFlagsDoNotRefute(t *testing.T) {
	c, file := localtest.Start(t, 3, "--initial-cluster-token", "old"), filepath.Join(t.TempDir(), "backup")
	putValue(t, c, 0, "v")
	snapshotJSON(t, "save", file, endpointsFlag(c))
	founders := fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2))
	for i := range 2 {
		must(t, c.Wipe(i))
		snapshotJSON(t, "restore", file, "--name", c.Name(i), "--data-dir", c.DataDir(i), "--initial-cluster", founders, "--initial-cluster-token", "etcd-cluster")
	}
	c.Kill(2)
	must(t, c.RestartWith(2, "--initial-cluster-token", "etcd-cluster", "--initial-cluster-state", "existing"))
	for i := range 2 {
		must(t, c.RestartWith(i, "--initial-cluster-token", "etcd-cluster"))
	}
	requireValue(t, c, "v", 0, 1)
	awaitRefusal(t, c, 2, "belongs to another cluster")
}

// addElsewhere adds a voter to a secured cluster. Its host, and its certificate, are not the founders'.
func addElsewhere(t *testing.T, s *secured) int {
	t.Helper()
	i, cert := spare(t, s.Cluster), issue(t, s.ca, "elsewhere", "localhost")
	peerURL := strings.Replace(s.PeerURL(i), "127.0.0.1", "localhost", 1)
	s.do(s.root.MemberAdd(patient(t), []string{peerURL}))
	must(t, s.RestartWith(i, "--peer-cert-file", cert.CertFile, "--peer-key-file", cert.KeyFile,
		"--initial-cluster-state", "existing", "--initial-cluster", "r1="+s.PeerURL(0)+","+s.Name(i)+"="+peerURL))
	must(t, s.WaitServing(patient(t), i))
	return i
}

// knowsElsewhere waits until replica i has such a member in its roster.
func (s *secured) knowsElsewhere(i int) {
	s.t.Helper()
	eventually(s.t, func() error {
		status, err := client.InspectAs(patient(s.t), s.Endpoints()[i], s.as("root"), "", "")
		if err == nil && !slices.ContainsFunc(status.Members, func(m *api.Member) bool { return strings.Contains(m.PeerUrls[0], "localhost") }) {
			err = fmt.Errorf("%s knows of %v", s.Name(i), status.Members)
		}
		return err
	})
}

func TestAMemberThatMissedAnAdditionLearnsOfItOverTLS(t *testing.T) {
	s := startSecured(t, 3)
	s.Kill(1)
	addElsewhere(t, s)
	s.Kill(0)
	s.Kill(2)
	must(t, s.Restart(1))
	s.knowsElsewhere(1)
}

func TestAFounderThatFoundedAgainStopsOverTLS(t *testing.T) {
	s := startSecured(t, 1)
	added := addElsewhere(t, s)
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(s.DataDir(added), "endorsements"))
		return err
	})
	s.Kill(added)
	must(t, s.Wipe(0))
	must(t, s.Restart(0))
	must(t, s.WaitServing(patient(t), 0))
	must(t, s.Restart(added))
	eventually(t, func() error { return logged(s.Log(0), "has founded a second cluster") })

	must(t, s.Wipe(0))
	must(t, s.RestartWith(0, "--initial-cluster-state", "existing"))
	s.knowsElsewhere(0)
}
