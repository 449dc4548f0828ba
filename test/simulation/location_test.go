package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/tools/restore"
)

const locationName = "/location"

var errLocationFault = errors.New("simulated failure of the location")

// sharedLocation is the history location of a simulation.
type sharedLocation struct {
	location *objectstoretest.Memory
	// lostObjects were stored with damage, while losesWrites was set.
	losesWrites bool
	lostObjects map[string]bool
	// hostDirectories, if not nil, gives each host a location of its own.
	hostDirectories map[string]*objectstoretest.Memory
}

func newSharedLocation() sharedLocation {
	return sharedLocation{location: objectstoretest.New(locationName), lostObjects: map[string]bool{}}
}

// locationFaults is the state of one machine's access to the location. Reads come from several goroutines while the
// scheduler waits, so they neither draw random numbers nor change anything.
type locationFaults struct {
	isDown, isFull, corruptsReads bool
	// unreadableName, if set, is an object whose reads fail.
	unreadableName string
	// interruptWrite, if not nil, is called before and after each write.
	interruptWrite func(name string) error
}

// checkedLocation is a process's client of the location.
type checkedLocation struct {
	*objectstoretest.Memory
	simulation *simulation
}

func (s *simulation) connectLocation(m *machine, process *simulator.Process) objectstore.Store {
	client := s.location.Connect()
	if s.hostDirectories != nil {
		host := chain.FindNode(s.config, m.name).GetAddress()
		s.hostDirectories[host] = cmp.Or(s.hostDirectories[host], objectstoretest.New(locationName))
		return s.hostDirectories[host]
	}
	client.Hook = func(operation objectstoretest.Operation, name string) error {
		switch isWrite := operation >= objectstoretest.BeforeWrite; {
		case process.IsStopped() || m.location.isDown || isWrite && m.location.isFull || name != "" && name == m.location.unreadableName:
			return errLocationFault
		case isWrite && m.location.interruptWrite != nil:
			return m.location.interruptWrite(name)
		}
		return nil
	}
	client.Corrupt = func(_ string, data []byte) {
		if m.location.corruptsReads && len(data) > 0 {
			data[len(data)/2] ^= 1
		}
	}
	return checkedLocation{client, s}
}

// WriteObject requires that no object ever changes. While losesWrites is set, it stores new objects with damage.
func (c checkedLocation) WriteObject(ctx context.Context, name string, data []byte) error {
	s := c.simulation
	existing, err := s.location.ReadObject(ctx, name)
	switch {
	case err != nil && s.losesWrites:
		s.lostObjects[name], data = true, data[:len(data)/2]
	case err == nil && !bytes.Equal(existing, data) && !s.lostObjects[name]:
		s.failf("%s is overwritten with other content", name)
	}
	return c.Memory.WriteObject(ctx, name, data)
}

var faultsOfLocation = []fault{
	{"impaired location", (*simulation).impairLocation},
	{"location that loses writes", (*simulation).loseWrites},
	{"crash at a write to the location", (*simulation).interruptLocationWrites},
}

// impairLocation makes the location fail for all nodes or for one.
func (s *simulation) impairLocation() func() {
	victims := drawElement(s.Scheduler, s.nodes, []*machine{s.drawUploader()}, drawSubset(s.Scheduler, 1, s.nodes))
	impairment := drawElement(s.Scheduler, locationFaults{isDown: true}, locationFaults{isFull: true}, locationFaults{corruptsReads: true})
	s.logger.Debug("the location is impaired", "node_count", len(victims), "impairment", fmt.Sprintf("%+v", impairment))
	return s.setLocationFaults(impairment, victims...)
}

func (s *simulation) setLocationFaults(impairment locationFaults, victims ...*machine) func() {
	for _, m := range victims {
		m.location = impairment
	}
	return func() {
		for _, m := range victims {
			m.location = locationFaults{}
		}
	}
}

// loseWrites makes the location acknowledge objects that it does not store intact.
func (s *simulation) loseWrites() func() {
	s.losesWrites = true
	return func() { s.losesWrites = false }
}

// interruptLocationWrites crashes nodes, or fails their requests, just before or just after some of their writes.
func (s *simulation) interruptLocationWrites() func() {
	isCrash, remaining, nodes := s.DrawBool(0.7), s.Random.IntN(8), s.nodes
	for _, m := range nodes {
		m.location.interruptWrite = func(name string) error {
			remaining--
			if remaining != -1 {
				return nil
			}
			remaining = s.Random.IntN(16)
			group, _, _ := strings.Cut(name, "/")
			s.coverage["interrupted a write of "+group]++
			if isCrash {
				s.crash(m)()
			}
			return errLocationFault
		}
	}
	return func() {
		for _, m := range nodes {
			m.location.interruptWrite = nil
		}
	}
}

func (s *simulation) openLocation() *location.Head {
	head, err := location.OpenOrEmpty(context.Background(), s.location)
	if err != nil {
		s.failf("open the location: %v", err)
		return new(location.Head)
	}
	return head
}

// listManifestNames returns the manifests of generation 0 in the order of their numbers.
func (s *simulation) listManifestNames() []string {
	return slices.Concat(s.location.ListNames("manifests/numbered/"), s.location.ListNames("generations/0000000/manifests/"))
}

// drawUploader returns the node that wrote the newest manifest, or else a random one.
func (s *simulation) drawUploader() *machine {
	name := s.openLocation().Uploader
	for _, m := range s.nodes {
		if m.name == name {
			return m
		}
	}
	return drawElement(s.Scheduler, s.nodes...)
}

// requireExpiry requires that an idle cluster with a short retention uploads, verifies and expires every block.
func (s *simulation) requireExpiry() {
	s.waitUntilResolved(func() string {
		height, head, history := s.observeNodes(), s.openLocation(), s.config.GetHistory()
		if head.Height < height || head.Snapshot != history.GetSnapshot().GetName() || s.localRetention < time.Minute && history.GetColdHeight() < uint64(height) {
			return fmt.Sprintf("the chain has height %d, the location has %d, and the history is %v", height, head.Height, history)
		}
		return ""
	})
}

// checkLocation compares every block of the location with the observed chain, and restores a cluster from it. The
// restore checks each shard's state against its ordered root.
func (s *simulation) checkLocation() error {
	ctx, head := context.Background(), s.openLocation()
	// Damage above the verified height is found only by the next read-back.
	if verified := block.Height(s.config.GetHistory().GetVerifiedHeight()); len(s.lostObjects) > 0 && verified < head.Height {
		if verified == 0 {
			return nil
		}
		var err error
		if head, err = location.OpenManifest(ctx, s.location, s.config.GetHistory().GetVerifiedManifest()); err != nil {
			return err
		}
	}
	for raw, err := range head.ReadBlocks(ctx, 1, head.Height) {
		if err != nil {
			return fmt.Errorf("read the location: %w", err)
		}
		if entry, _ := block.DecodeEntry(raw.GetEntry()); s.entries[entry.Height] == nil || *s.entries[entry.Height] != entry ||
			!bytes.Equal(raw.GetBody(), s.getLastBody(entry.Header.BodyHash)) {
			return fmt.Errorf("the location has entry %+v, which the chain does not, or another body", entry)
		}
	}
	if head.IsEmpty() {
		return nil
	}
	return s.restoreCluster(restore.Options{Head: head, IsReadOnly: true})
}

// restoreCluster restores every block of options.Head, and discards the result.
func (s *simulation) restoreCluster(options restore.Options) error {
	topology, err := config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	directory, directoryErr := os.MkdirTemp("", "restore")
	if err = errors.Join(err, directoryErr); err != nil {
		return err
	}
	options.Height, options.Topology = options.Head.Height, topology
	options.Progress, options.Warn = func(string, block.Height, block.Height) {}, func(warning string) { s.failf("restore: %s", warning) }
	options.AskNodes = func(context.Context, []string, string) []liveness.Answer { return nil } // The simulated nodes have no API.
	_, err = restore.CreateCluster(context.Background(), directory, options)
	return errors.Join(err, s.failure, os.RemoveAll(directory))
}
