package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// OrdererCount is the size of the ordering group.
	OrdererCount = 5
	// DefaultReplicaCount is the number of a shard's replicas unless the topology sets it.
	DefaultReplicaCount = 3
)

// Topology lists the processes of a cluster. It is the content of the operator's topology file.
type Topology struct {
	Replicas int       `yaml:"replicas,omitempty"`
	Orderers []*Member `yaml:"orderers"`
	Nodes    []*Member `yaml:"nodes"`
	Provers  []*Member `yaml:"provers"`

	// basePort is the first port of a topology from NewLocalTopology, and otherwise 0.
	basePort int
}

// LoadTopology reads a topology file, fills in its defaults and checks it.
func LoadTopology(path string) (*Topology, error) {
	topology := &Topology{}
	if err := readYAML(path, topology); err != nil {
		return nil, err
	}
	if err := topology.resolve(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

// ListMembers returns the orderers, the nodes and the provers, in that order.
func (t *Topology) ListMembers() []*Member { return slices.Concat(t.Orderers, t.Nodes, t.Provers) }

func (t *Topology) resolve() error {
	t.Replicas = cmp.Or(t.Replicas, DefaultReplicaCount)
	switch {
	case t.Replicas != 3 && t.Replicas != 5:
		return fmt.Errorf("replicas is %d, expected 3 or 5", t.Replicas)
	case len(t.Orderers) != OrdererCount:
		return fmt.Errorf("there are %d orderers, expected %d", len(t.Orderers), OrdererCount)
	case len(t.Nodes) < t.Replicas:
		return fmt.Errorf("there are %d nodes, expected at least one for each of a shard's %d replicas", len(t.Nodes), t.Replicas)
	case len(t.Provers) == 0:
		return errors.New("there are 0 provers, expected at least 1")
	case slices.Contains(t.ListMembers(), nil):
		return errors.New("a list of processes has an empty element")
	}
	return cmp.Or(
		resolveMembers(t.Orderers, wire.RoleOrderer),
		resolveMembers(t.Nodes, wire.RoleNode),
		resolveMembers(t.Provers, wire.RoleProver),
		checkSpellings(t.ListMembers()),
		checkDistinct(t.ListMembers()),
		resolveZones(slices.Concat(t.Orderers, t.Nodes)),
	)
}

func resolveMembers(members []*Member, role wire.Role) error {
	for index, member := range members {
		member.Name = cmp.Or(member.Name, fmt.Sprintf("%s-%d", role, index+1))
		member.Role = cmp.Or(member.Role, role)
		if member.Role != role {
			return fmt.Errorf("%s has role %q, but is listed under %ss", member.Name, member.Role, role)
		}
		if err := member.Resolve(); err != nil {
			return err
		}
	}
	return nil
}

// checkSpellings lets the later checks compare hosts and zones as text.
func checkSpellings(members []*Member) error {
	var hosts, zones []string
	for _, member := range members {
		advertisedHost := getHost(member.Advertise)
		err := cmp.Or(syntax.CheckSpelling("host", member.Host, hosts), syntax.CheckSpelling("host", advertisedHost, hosts),
			syntax.CheckSpelling("zone", member.Zone, zones))
		if err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
		hosts, zones = append(hosts, member.Host, advertisedHost), append(zones, member.Zone)
	}
	return nil
}

// checkDistinct refuses a name or a socket that is used twice, and loopback addresses among remote ones.
func checkDistinct(members []*Member) error {
	users := map[string]string{}
	for _, member := range members {
		if first := members[0]; IsLoopback(member.Advertise) != IsLoopback(first.Advertise) {
			return fmt.Errorf("%s advertises %s and %s advertises %s: other machines cannot reach a loopback address",
				first.Name, first.Advertise, member.Name, member.Advertise)
		}
		resources := []string{"name " + member.Name, "address " + net.JoinHostPort(getHost(member.Advertise), getPort(member.Advertise))}
		for _, address := range member.listListenAddresses() {
			resources = append(resources, fmt.Sprintf("port %s on host %s", getPort(address), member.Host))
		}
		for _, resource := range resources {
			if user, exists := users[resource]; exists {
				return fmt.Errorf("%s and %s both use %s", user, member.Name, resource)
			}
			users[resource] = member.Name
		}
	}
	return nil
}

// resolveZones makes each host its own zone if no zone is given, so that the rule against a majority in
// one zone also refuses a majority on one machine. A cluster on loopback has no zones.
func resolveZones(members []*Member) error {
	hasZones := slices.ContainsFunc(members, func(member *Member) bool { return member.Zone != "" })
	zones := map[string]string{}
	for _, member := range members {
		if hasZones && member.Zone == "" {
			return fmt.Errorf("%s has no zone: give a zone to every orderer and node, or to none", member.Name)
		}
		if !hasZones && !IsLoopback(member.Advertise) {
			member.Zone = member.Host
		}
		if zone, exists := zones[member.Host]; exists && zone != member.Zone {
			return fmt.Errorf("host %s is in both zone %q and zone %q", member.Host, zone, member.Zone)
		}
		zones[member.Host] = member.Zone
	}
	return nil
}

// buildConfig returns the members and placements of the first configuration. Provers have no keys yet.
func (t *Topology) buildConfig(shardCount int) (*wire.Config, error) {
	config := &wire.Config{Version: 1}
	for _, member := range t.Orderers {
		config.Orderers = append(config.Orderers, &wire.OrdererConfig{Name: member.Name, Zone: member.Zone, Address: member.Advertise})
	}
	for _, member := range t.Nodes {
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: member.Name, Zone: member.Zone, Address: member.Advertise, Endpoint: member.Endpoint})
	}
	for _, member := range t.Provers {
		config.Provers = append(config.Provers, &wire.ProverConfig{Name: member.Name, Address: member.Advertise, Shards: member.Shards, Stopped: member.Stopped})
	}
	for shard := range uint32(shardCount) {
		if !slices.ContainsFunc(t.Provers, func(prover *Member) bool { return len(prover.Shards) == 0 || slices.Contains(prover.Shards, shard) }) {
			return nil, fmt.Errorf("no prover serves shard %d: pin one to it, or leave one unpinned", shard)
		}
	}
	var err error
	config.Placements, err = placement.Plan(config.Nodes, shardCount, t.Replicas)
	return config, err
}
