package config

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const testTopology = `
orderers:
  - {host: o1.test, zone: a}
  - {host: o2.test, zone: b}
  - {host: o3.test, zone: c}
  - {host: o4.test, zone: a}
  - {host: o5.test, zone: b}
nodes:
  - {host: n1.test, zone: a, listen: ":9000", advertise: "peer.test:443", endpoint: "https://api.test"}
  - {host: n2.test, zone: b}
  - {host: n3.test, zone: c}
provers:
  - {host: p1.test}
`

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}

func createFromText(t *testing.T, directory, text string) (*Cluster, error) {
	path := filepath.Join(t.TempDir(), "topology.yaml")
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	topology, err := LoadTopology(path)
	if err != nil {
		return nil, err
	}
	return Create(directory, CreateOptions{
		Topology: topology, ShardCount: 4, ProofIterations: 1,
		BuildGenesis: func(_ *Cluster, config *wire.Config) (*wire.Genesis, error) {
			built, err := genesis.BuildUniform(t.Context(), 4, 100, 1)
			requireNoError(t, err)
			built.Config = config
			return built, nil
		},
		InitializeData: func(*Process, string) error { return nil },
	})
}

func createTestCluster(t *testing.T) *Cluster {
	c, err := createFromText(t, t.TempDir(), testTopology)
	requireNoError(t, err)
	return c
}

func TestTopologyMistakeIsRefusedAndCreatesNothing(t *testing.T) {
	for expected, replacements := range map[string][]string{
		"field zones not found":             {"n2.test, zone", "n2.test, zones"},
		"4 orderers, expected 5":            {"  - {host: o5.test, zone: b}\n", ""},
		`zone "a" holds`:                    {"o3.test, zone: c", "o3.test, zone: a"},
		"majority of its 3 replicas":        {"n3.test, zone: c", "n3.test, zone: a"},
		"one zone would hold a majority":    {"n3.test", "n2.test, port: 8000", ", zone: a", "", ", zone: b", "", ", zone: c", ""},
		"node-3 has no zone":                {"n3.test, zone: c", "n3.test"},
		"host o1.test is in both":           {"n2.test", "o1.test"},
		"both use address o1.test:7410":     {"o4.test", "o1.test"},
		"both use port 7411":                {"p1.test", "o1.test, port: 7411"},
		"both use name node-1":              {"p1.test", "p1.test, name: node-1"},
		`name "../x"`:                       {"p1.test", "p1.test, name: ../x"},
		"without a port":                    {"p1.test", `"p1.test:1"`},
		"cannot reach a loopback address":   {"p1.test", "localhost"},
		"plain HTTP is served on loopback":  {"https://api", "http://api"},
		"no prover serves shard 2":          {"p1.test", "p1.test, shards: [0, 1]"},
		"line 8: replicas is 0":             {"nodes:", "replicas: 0\nnodes:"},
		"port is 0":                         {"p1.test", "p1.test, port: 0"},
		"workers is 0":                      {"p1.test", "p1.test, workers: 0"},
		"shards is 0 or empty":              {"p1.test", "p1.test, shards: []"},
		`port has the value "07410"`:        {"p1.test", "p1.test, port: 07410"},
		`port has the value "0x1cf2"`:       {"p1.test", "p1.test, zone: &number 0x1cf2, port: *number"},
		`replicas has the value "3.9"`:      {"nodes:", "replicas: 3.9\nnodes:"},
		`shards has the value "null"`:       {"p1.test", "p1.test, shards: [null]"},
		`workers has the value "00"`:        {"p1.test", "p1.test, workers: 00"},
		"line 13: workers is 0 or empty":    {"p1.test", "p1.test, workers: "},
		"line 14 starts a second YAML":      {"p1.test}", "p1.test}\n---\nreplicas: 5"},
		`host is "010.0.0.1"`:               {"p1.test", "010.0.0.1"},
		`address "10.1:9000"`:               {":9000", "10.1:9000"},
		`endpoint is "https://api.test:0"`:  {"api.test", "api.test:0"},
		`"N2.test." is also written`:        {"n3.test", "N2.test."},
		`"::ffff:a00:1" is also written`:    {"n2.test", "10.0.0.1", "n3.test", `"::ffff:a00:1"`},
		`zone "A" is also written`:          {"n3.test, zone: c", "n3.test, zone: A"},
		"both use port 7421":                {":9000", ":07421"},
		"both use address n2.test:7420":     {"peer.test:443", "n2.test:07420"},
		"advertises LocalHost:7430":         {"p1.test", "LocalHost"},
		"without quotes":                    {"p1.test", `p1.test, port: "7430"`},
		"replicas is 2":                     {"nodes:", "replicas: 2\nnodes:"},
		"each of a shard's 5 replicas":      {"nodes:", "replicas: 5\nnodes:"},
		"workers and shards apply to prove": {"n2.test", "n2.test, workers: 2"},
		"the file is empty":                 {testTopology, ""},
		"empty element":                     {"{host: p1.test}", ""},
	} {
		directory := t.TempDir()
		_, err := createFromText(t, directory, strings.NewReplacer(replacements...).Replace(testTopology))
		requireError(t, err, expected)
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("%q left %v", expected, entries)
		}
	}
}

func TestTopologyMayHaveDocumentMarkers(t *testing.T) {
	_, err := createFromText(t, t.TempDir(), "---"+testTopology+"---\n# The end.\n")
	requireNoError(t, err)
}

func TestCertificateIsValidForEverySpellingOfAHost(t *testing.T) {
	for _, host := range []string{"N2.Test", "n2.test.", "2001:DB8:0::1"} {
		c, err := createFromText(t, t.TempDir(), strings.ReplaceAll(testTopology, "n2.test", strconv.Quote(host)))
		requireNoError(t, err)
		credentials, err := c.FindProcess("node-2").LoadCredentials()
		requireNoError(t, err)
		requireNoError(t, credentials.GetCertificate().Leaf.VerifyHostname(host))
	}
}

func TestAmbiguousPeerAddressIsRefused(t *testing.T) {
	process := createTestCluster(t).Processes[0]
	process.Peers = map[string]Peer{"orderer-2": {Address: "010.0.0.1:7410"}}
	requireNoError(t, process.Save())
	_, err := LoadProcess(process.Directory)
	requireError(t, err, `peer orderer-2 has address "010.0.0.1:7410"`)
}

func TestEveryIntegerSettingIsChecked(t *testing.T) {
	for _, settings := range []any{Topology{}, Process{}, Peer{}} {
		for _, field := range reflect.VisibleFields(reflect.TypeOf(settings)) {
			if field.Type.Kind() == reflect.Slice {
				field.Type = field.Type.Elem()
			}
			name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if field.IsExported() && field.Type.ConvertibleTo(reflect.TypeFor[int]()) && !slices.Contains(integerSettings, name) {
				t.Errorf("integerSettings lacks %q of %T", name, settings)
			}
		}
	}
}

func TestConfigDirectoryHoldsOnlyItsOwnSecrets(t *testing.T) {
	c := createTestCluster(t)
	for _, process := range c.Processes {
		expected := []string{pki.TrustFile, enrollmentFile, genesisFile, pki.IdentityFile, processFile}
		if process.Role == wire.RoleProver {
			expected = append(expected, proverKeyFile)
		}
		trusted, _ := os.ReadFile(filepath.Join(process.Directory, pki.TrustFile))
		if actual, _ := fs.Glob(os.DirFS(process.Directory), "*"); !slices.Equal(actual, expected) || strings.Contains(string(trusted), "PRIVATE") {
			t.Errorf("%s has files %v, expected %v and no authority key", process.Name, actual, expected)
		}
	}
	if node := c.FindProcess("node-1"); node.Listen != ":9000" || c.Genesis.Config.Nodes[0].Address != "peer.test:443" {
		t.Errorf("node-1 listens on %s and advertises %s", node.Listen, c.Genesis.Config.Nodes[0].Address)
	}
	_, err := createFromText(t, c.Directory, testTopology)
	requireError(t, err, "already exists")
}

func TestForeignOrNewerConfigIsRefused(t *testing.T) {
	c, other := createTestCluster(t), createTestCluster(t)
	directory := c.Processes[0].Directory
	requireNoError(t, os.Rename(other.GetPath(genesisFile), filepath.Join(directory, genesisFile)))
	_, err := LoadProcess(directory)
	requireError(t, err, "another chain")
	requireNoError(t, os.WriteFile(filepath.Join(directory, processFile), []byte("format_version: 2\nnew_field: 1\n"), 0o600))
	_, err = LoadProcess(directory)
	requireError(t, err, "format_version 2")
}

func TestReplacementUpdatesThePinnedAddresses(t *testing.T) {
	c := createTestCluster(t)
	c.BasePort = DefaultBasePort
	requireNoError(t, c.MoveToPorts(DefaultBasePort+100))
	member, orderers, err := c.NewLocalMember(wire.RoleNode, "node-2")
	requireNoError(t, err)
	_, err = c.IssueProcess(member, orderers)
	requireNoError(t, err)
	other, err := LoadProcess(c.FindProcess("node-1").Directory)
	requireNoError(t, err)
	if node := other.ApplyPeers(c.Genesis.GetConfig()).GetNodes()[1]; node.GetAddress() != member.Advertise || node.GetEndpoint() != member.Endpoint {
		t.Errorf("node-1 would publish %v, expected the address %s and the endpoint %s", node, member.Advertise, member.Endpoint)
	}
}

func TestInterruptedCreationIsCompleted(t *testing.T) {
	c := createTestCluster(t)
	requireNoError(t, os.Mkdir(c.GetPath(stagingDirectory), 0o700))
	for _, name := range []string{manifestFile, genesisFile} {
		requireNoError(t, os.Rename(c.GetPath(name), c.GetPath(stagingDirectory, name)))
	}
	if reopened, err := Open(c.Directory); err != nil || reopened.ClusterID != c.ClusterID {
		t.Fatalf("got %v, %v, expected cluster %s", reopened, err, c.ClusterID)
	}
}

func TestEachRotationStepInteroperatesWithThePrevious(t *testing.T) {
	c := createTestCluster(t)
	loadCredentials := func() *pki.Credentials {
		credentials, err := c.FindProcess("node-1").LoadCredentials()
		requireNoError(t, err)
		return credentials
	}
	verifyPeer := func(verifier, peer *pki.Credentials) error {
		_, err := peer.GetCertificate().Leaf.Verify(x509.VerifyOptions{Roots: verifier.GetRoots(), DNSName: "api.test"})
		return err
	}
	requireError(t, c.SwitchAuthority(), "add-authority")
	original := loadCredentials()
	previous := original
	for _, runStep := range []func() error{c.RenewCertificates, c.AddAuthority, c.AddAuthority, c.SwitchAuthority, c.SwitchAuthority, c.RetireAuthority} {
		requireNoError(t, runStep())
		next := loadCredentials()
		requireNoError(t, errors.Join(verifyPeer(previous, next), verifyPeer(next, previous)))
		previous = next
	}
	requireError(t, verifyPeer(previous, original), "unknown authority")
}

func TestInvalidCertificateDoesNotReplaceTheLoadedOne(t *testing.T) {
	c, other := createTestCluster(t), createTestCluster(t)
	node := c.FindProcess("node-1")
	credentials, err := node.LoadCredentials()
	requireNoError(t, err)
	loaded := credentials.GetCertificate()
	for expected, source := range map[string]*Process{"belongs to prover-1": c.FindProcess("prover-1"), "unknown authority": other.FindProcess("node-1")} {
		requireNoError(t, os.Rename(filepath.Join(source.Directory, pki.IdentityFile), filepath.Join(node.Directory, pki.IdentityFile)))
		_, err := credentials.Reload()
		requireError(t, err, expected)
		if credentials.GetCertificate() != loaded {
			t.Errorf("the certificate of %s was loaded", source.Directory)
		}
	}
}
