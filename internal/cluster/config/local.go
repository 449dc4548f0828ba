package config

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// DefaultBasePort is the first port of a local cluster, and so the API port of node-1.
	DefaultBasePort = 7400

	loopbackHost = "127.0.0.1"
	// maxLocalProcesses limits the nodes, and separately the provers, on one machine.
	maxLocalProcesses = 256
)

// LocalOptions describe a cluster on one machine.
type LocalOptions struct {
	NodeCount, ProverCount, ReplicaCount int
	// PinnedShardCount, if positive, pins shards 0..PinnedShardCount-1 to the provers in turn.
	PinnedShardCount int
	// BasePort is the first of the cluster's consecutive ports. 0 selects free ports.
	BasePort int
	// UsesTLS makes the nodes serve the API with TLS.
	UsesTLS bool
}

// NewLocalTopology returns a topology on loopback.
func NewLocalTopology(options LocalOptions) (*Topology, error) {
	if min(options.NodeCount, options.ProverCount) < 1 || max(options.NodeCount, options.ProverCount) > maxLocalProcesses {
		return nil, fmt.Errorf("nodes is %d and provers is %d, expected 1 to %d of each", options.NodeCount, options.ProverCount, maxLocalProcesses)
	}
	createMembers := func(role wire.Role, count int) (members []*Member) {
		for range count {
			members = append(members, &Member{Role: role, Host: loopbackHost})
		}
		return members
	}
	topology := &Topology{
		Replicas: options.ReplicaCount, Orderers: createMembers(wire.RoleOrderer, OrdererCount),
		Nodes: createMembers(wire.RoleNode, options.NodeCount), Provers: createMembers(wire.RoleProver, options.ProverCount),
	}
	for shard := range options.PinnedShardCount {
		prover := topology.Provers[shard%options.ProverCount]
		prover.Shards = append(prover.Shards, uint32(shard))
	}
	var err error
	if topology.basePort, err = assignLocalPorts(topology.ListMembers(), options.BasePort, options.UsesTLS); err != nil {
		return nil, err
	}
	return topology, topology.resolve()
}

// NewLocalMember returns the arguments of IssueProcess for a process on free loopback ports.
func (c *Cluster) NewLocalMember(role wire.Role, name string) (member *Member, orderers []*Member, err error) {
	for _, orderer := range c.ListProcesses(wire.RoleOrderer) {
		orderers = append(orderers, &orderer.Member)
	}
	member = &Member{Name: name, Role: role, Host: loopbackHost}
	member.Port, err = FindFreePorts(apiPortOffset + 1)
	return member, orderers, err
}

// CheckDataDirectories returns an error if a process's data directory is in use or is not its own.
func (c *Cluster) CheckDataDirectories() error {
	for _, process := range c.Processes {
		release, err := process.OpenDataDirectory(c.GetDataDirectory(process.Name))
		if err != nil {
			return err
		}
		if err := release(); err != nil {
			return err
		}
	}
	return nil
}

// MoveToPorts moves every process of a stopped local cluster to the ports from basePort on. 0 selects free
// ports. The nodes put the new addresses on the chain when they start.
func (c *Cluster) MoveToPorts(basePort int) error {
	if c.BasePort == 0 {
		return fmt.Errorf("base-port does not apply to %s, whose addresses come from a topology file", c.Directory)
	}
	if err := c.CheckDataDirectories(); err != nil {
		return err
	}
	var members []*Member
	for _, process := range c.Processes {
		members = append(members, &process.Member)
	}
	var err error
	if c.BasePort, err = assignLocalPorts(members, basePort, c.HasTLSEndpoint()); err != nil {
		return err
	}
	for _, process := range c.Processes {
		process.Peers, process.PinPeers = mapPeers(members), true
		if err := process.Save(); err != nil {
			return err
		}
	}
	return cmp.Or(c.writeScrapeTargets(), datadir.WriteJSON(c.GetPath(manifestFile), c.Manifest))
}

// HasTLSEndpoint reports whether any node serves its API with TLS.
func (c *Cluster) HasTLSEndpoint() bool {
	return slices.ContainsFunc(c.Processes, func(process *Process) bool { return process.HasTLSEndpoint() })
}

// updatePinnedPeer replaces the address that MoveToPorts pinned for member's name, which the next start would put back on the chain.
func (c *Cluster) updatePinnedPeer(member *Member) error {
	for _, process := range c.Processes {
		if _, hasPeer := process.Peers[member.Name]; hasPeer && process.PinPeers {
			maps.Copy(process.Peers, mapPeers([]*Member{member}))
			if err := process.Save(); err != nil {
				return err
			}
		}
	}
	return nil
}

// assignLocalPorts gives out the nodes' API ports, and then two ports per process. It returns the first port.
func assignLocalPorts(members []*Member, basePort int, usesTLS bool) (int, error) {
	var nodes []*Member
	for _, member := range members {
		if member.Role == wire.RoleNode {
			nodes = append(nodes, member)
		}
	}
	portCount := len(nodes) + 2*len(members)
	if basePort == 0 {
		var err error
		if basePort, err = FindFreePorts(portCount); err != nil {
			return 0, err
		}
	}
	if limit := math.MaxUint16 + 1 - portCount; basePort < 0 || basePort > limit {
		return 0, fmt.Errorf("base-port is %d, expected 1 to %d for %d ports", basePort, limit, portCount)
	}
	for index, node := range nodes {
		node.APIListen = formatLoopbackAddress(basePort + index)
		node.Endpoint = node.buildURL(node.APIListen)
		if usesTLS {
			node.Endpoint = "https://" + node.APIListen
		}
	}
	for index, member := range members {
		port := basePort + len(nodes) + 2*index
		member.Listen, member.Advertise = formatLoopbackAddress(port), formatLoopbackAddress(port)
		member.MonitoringListen = formatLoopbackAddress(port + monitoringPortOffset)
	}
	return basePort, nil
}

// CheckPortsFree returns an error if the member cannot listen on one of its addresses.
func (m *Member) CheckPortsFree() error {
	for _, address := range m.listListenAddresses() {
		if err := checkAddressFree(address); err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		}
	}
	return nil
}

func checkAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(port))
}
