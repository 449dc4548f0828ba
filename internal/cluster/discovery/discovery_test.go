package discovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var errOldRelease = errors.New("old release")

// fakeTransport delivers at once to the services that run.
type fakeTransport struct {
	name         string
	services     map[string]*Service
	addresses    map[string]string
	requestCount int
	clockOffset  time.Duration
}

func (f *fakeTransport) Send(to string, message proto.Message) {
	if _, isRequest := message.(*wire.ProcessInfoRequest); isRequest {
		f.requestCount++
	}
	if info, isInfo := message.(*wire.ProcessInfo); isInfo {
		info.WallTime += f.clockOffset.Microseconds()
	}
	if recipient := f.services[to]; recipient != nil {
		recipient.HandleMessage(wire.Peer{Name: f.name}, message)
	}
}

func (f *fakeTransport) BuildHello() *wire.Hello             { return &wire.Hello{Release: "of " + f.name} }
func (f *fakeTransport) SuggestAddress(name, address string) { f.addresses[name] = address }

func (f *fakeTransport) ListAddresses(name string) []string {
	return slices.DeleteFunc([]string{f.addresses[name]}, func(address string) bool { return address == "" })
}

func (f *fakeTransport) GetExclusionError(name string) error {
	return map[string]error{"orderer-2": errOldRelease}[name]
}

// startServices returns a configuration of 2 orderers and 30 provers, and the transports of the named processes.
func startServices(names ...string) (*wire.Config, []*fakeTransport) {
	config := &wire.Config{Orderers: []*wire.OrdererConfig{{Name: "orderer-1"}, {Name: "orderer-2"}}}
	for index := range 30 {
		config.Provers = append(config.Provers, &wire.ProverConfig{Name: fmt.Sprint("prover-", index+1)})
	}
	var transports []*fakeTransport
	services := map[string]*Service{}
	for _, name := range names {
		transport := &fakeTransport{name: name, services: services, addresses: map[string]string{}}
		transports, services[name] = append(transports, transport), NewService(name, config.GetOrderers(), transport, func() *wire.HostReport { return nil })
	}
	return config, transports
}

func TestOrderersAreFoundThroughOneProver(t *testing.T) {
	config, transports := startServices("node-1", "prover-29")
	node, prover := transports[0], transports[1]
	prover.addresses = map[string]string{"orderer-1": "new-1", "orderer-2": "new-2"}
	service := node.services["node-1"]
	for range 4 {
		service.SearchOrderers(config)
	}
	if !maps.Equal(node.addresses, prover.addresses) || node.requestCount != 4*(2+searchFanOut) {
		t.Errorf("%d requests found %v, expected %d and %v", node.requestCount, node.addresses, 4*(2+searchFanOut), prover.addresses)
	}

	for heardCount, expected := range map[int]int{1: 2, 2: 0} {
		node.requestCount = 0
		for _, orderer := range config.GetOrderers()[:heardCount] {
			service.HandleMessage(wire.Peer{Name: orderer.GetName(), Role: wire.RoleOrderer}, &wire.OrdererHeartbeat{})
		}
		service.SearchOrderers(config)
		if node.requestCount != expected {
			t.Errorf("with %d orderers heard, a search made %d requests, expected %d", heardCount, node.requestCount, expected)
		}
	}
}

func TestSurveyMeasuresClockOffsets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, transports := startServices("node-1", "orderer-1")
		transports[1].clockOffset = time.Hour
		if offset := transports[0].services["node-1"].SurveyProcesses(t.Context(), []string{"orderer-1"})["orderer-1"].ClockOffset; offset != time.Hour {
			t.Errorf("the clock offset is %v, expected 1h", offset)
		}
	})
}

func TestSurveyTellsSilenceFromAnotherVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, transports := startServices("node-1", "orderer-1")
		processes := transports[0].services["node-1"].SurveyProcesses(t.Context(), []string{"orderer-1", "orderer-2", "prover-1"})
		if processes["orderer-1"].Hello.GetRelease() != "of orderer-1" || processes["orderer-2"] != (Process{ExclusionError: errOldRelease}) || processes["prover-1"] != (Process{}) {
			t.Errorf("the survey found %v, expected a release, a version error and nothing", processes)
		}
	})
}
