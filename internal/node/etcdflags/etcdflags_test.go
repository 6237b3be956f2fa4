package etcdflags

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestLoad(t *testing.T) {
	for _, c := range []struct{ name, args, env, file, want, note, refusal string }{
		{name: "a flag beats a variable", args: "--name a", env: "ETCD_NAME=b ETCD_HISTORY_BYTES=5", want: "name=a history-bytes=5"},
		{name: "a defined flag beats the table", args: "--peer-cert-file c", want: "peer-cert-file=c"},
		{name: "one dash", args: "-name a -snapshot-count=5", want: "name=a", note: "--snapshot-count has no effect"},
		{name: "a bare flag", args: "--pre-vote --name a", want: "name=a", note: "--pre-vote has no effect"},
		{name: "an unknown variable", env: "ETCD_NAEM=a", note: "ETCD_NAEM is not"},
		{name: "a bad variable", env: "ETCD_HISTORY_BYTES=much", refusal: "ETCD_HISTORY_BYTES"},
		{name: "a refused flag", args: "--force-new-cluster", refusal: "accept-risk"},
		{name: "a refused variable", env: "ETCD_DISCOVERY_SRV=example.org", refusal: "--discovery-srv is refused"},
		{name: "refused flags that ask for nothing", args: "--force-new-cluster=false --discovery-srv="},
		{name: "false as Go may spell it", args: "--peer-auto-tls=F", env: "ETCD_AUTO_TLS=0 ETCD_FORCE_NEW_CLUSTER=False"},
		{name: "false as YAML may", file: "force-new-cluster: False\npeer-transport-security: {auto-tls: no}\nenable-pprof: on", want: "enable-pprof=true"},
		{name: "zero is false only for a switch", args: "--discovery-token 0", refusal: "--discovery-token is refused"},
		{name: "spaces in a list", env: "ETCD_NAME=no", file: "listen-client-urls: c, d\nname: no", want: "listen-client-urls=[c,d] name=no", note: "--name is"},
		{
			name: "a file", args: "--listen-client-urls a,b --history-bytes 7 --force-new-cluster", env: "ETCD_NAME=b",
			file: "listen-client-urls: c,d\nwatch-progress-notify-interval: 5000000000\ndiscovery:\nlog-outputs: [stderr]\n" +
				"client-transport-security:\npeer-transport-security:\n  cert-file: p\n  auto-tls: false\n",
			want: "listen-client-urls=[c,d] name=default history-bytes=7 watch-progress-notify-interval=5s peer-cert-file=p",
			note: "--name is taken only from",
		},
		{name: "a file restores a list", args: "--listen-client-urls a", file: "colour: 'off'", want: "listen-client-urls=[x,y]", note: "colour in"},
		{name: "a refused setting", file: "peer-transport-security: {auto-tls: true}", refusal: "--peer-auto-tls is refused"},
		{name: "an unknown restriction", file: "client-transport-security: {allowed-cn: [a]}", refusal: "not supported"},
		{name: "a bad setting", file: "name: {a: b}", refusal: "name:"},
		{name: "a repeated setting", file: "name: a\nname: b", want: "name=b", note: "line 2"},
		{name: "one in a section", file: "peer-transport-security: {cert-file: a, cert-file: b}", want: "peer-cert-file=b", note: "replaces"},
		{name: "capitals", file: "Peer-Transport-Security: {Cert-File: A}", want: "peer-cert-file=A"},
		{name: "Helm's numbers", file: "history-bytes: 8.589934592e+09\nname: 01", want: "history-bytes=8589934592 name=01"},
		{name: "anchors", file: "x: &x {cert-file: a}\ny: [{a: b}]\npeer-transport-security: {<<: *x}", want: "peer-cert-file=a", note: "y in"},
		{name: "only comments", file: "# name: a", want: "name=default"},
		{name: "variables in a file", file: "ETCD_NAME=a", refusal: "must be YAML"},
		{name: "an untidy list", args: "--listen-client-urls a,b,a, --listen-client-urls b", want: "listen-client-urls=[a,b]"},
		{
			name: "an earlier etcd's flags", args: "-experimental-initial-corrupt-check=true --enable-v2 --proxy off",
			env: "ETCD_EXPERIMENTAL_WATCH_PROGRESS_NOTIFY_INTERVAL=5s", want: "watch-progress-notify-interval=5s", note: "--enable-v2 has no effect",
		},
		{name: "a bad file", file: "[", refusal: "--config-file"},
	} {
		t.Run(c.name, func(t *testing.T) {
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			flags.String("name", "default", "")
			flags.String("peer-cert-file", "", "")
			flags.Int("history-bytes", 0, "")
			flags.StringSlice("listen-client-urls", []string{"x", "y"}, "")
			flags.Duration("watch-progress-notify-interval", 0, "")
			flags.Bool("enable-pprof", false, "")
			Complete(flags)
			env := strings.Fields(c.env)
			if c.file != "" {
				path := filepath.Join(t.TempDir(), "etcd.yml")
				if err := os.WriteFile(path, []byte(c.file), 0o600); err != nil {
					t.Fatal(err)
				}
				env = append(env, "ETCD_CONFIG_FILE="+path)
			}
			if err := flags.Parse(Arguments(strings.Fields("/usr/bin/etcd "+c.args), "serve")); err != nil {
				t.Fatal(err)
			}
			notes, err := Load(flags, env)
			if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Fatalf("error %v, want %q", err, c.refusal)
			}
			if (len(notes) > 0) != (c.note != "") || c.note != "" && !slices.ContainsFunc(notes, func(n string) bool { return strings.Contains(n, c.note) }) {
				t.Errorf("notes %q, want %q", notes, c.note)
			}
			for _, pair := range strings.Fields(c.want) {
				name, want, _ := strings.Cut(pair, "=")
				if got := flags.Lookup(name).Value.String(); got != want {
					t.Errorf("--%s is %s, want %s", name, got, want)
				}
			}
		})
	}
}
