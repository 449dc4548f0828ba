package faults

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/test/harness"
)

const (
	tunnelName = "wan"
	// maxDelayedPackets holds 70 ms of 300 MB/s. Further packets are dropped.
	maxDelayedPackets = 1 << 14
	// destinationRegionOffset is that of the third byte of an IPv4 packet's destination, which is the region's index.
	destinationRegionOffset = 18
)

var tunnelMTU = flag.Int("region-mtu", 1500, "in BenchmarkRegions, the largest packet between regions, in bytes; 60000 saves CPU time at high rates")

// region is a network namespace with one address. Its only route to the others is a TUN device.
type region struct {
	name, address     string
	namespace, tunnel *os.File
	isCutOff          atomic.Bool
}

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

// startRegions connects one region for each row of roundTrips. It delays IP packets, so that TCP's windows and slow start
// have their real effect, which they do not have behind the proxies of type network.
func startRegions(t testing.TB, roundTrips [][]time.Duration) (regions []*region) {
	for index := range roundTrips {
		added := &region{name: string(rune('a' + index)), address: fmt.Sprintf("198.18.%d.1", index)}
		if err := runOnNewThread(added.createNamespace); errors.Is(err, os.ErrPermission) {
			t.Skipf("network namespaces need root: %v", err)
		} else {
			harness.RequireNoError(t, err)
		}
		t.Cleanup(func() { added.tunnel.Close(); added.namespace.Close() })
		regions = append(regions, added)
	}
	for index, source := range regions {
		links := make([]chan delayedPacket, len(regions))
		for other, destination := range regions {
			links[other] = make(chan delayedPacket, maxDelayedPackets)
			go destination.deliverPackets(source, links[other])
		}
		go source.delayPackets(links, roundTrips[index])
	}
	return regions
}

// runOnNewThread lets work change the attributes of its thread, which ends with it.
func runOnNewThread(work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- work()
	}()
	return <-result
}

func (r *region) createNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	if r.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq(tunnelName) // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	r.tunnel = os.NewFile(uintptr(descriptor), tunnelName)
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\naddress add %s/16 dev %s\nlink set %[2]s mtu %d txqueuelen %d up\n",
		r.address, tunnelName, *tunnelMTU, maxDelayedPackets))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

// cutOff drops the region's packets until heal is called.
func (r *region) cutOff() (heal func()) {
	r.isCutOff.Store(true)
	return func() { r.isCutOff.Store(false) }
}

// enterNamespace moves the calling thread into the region.
func (r *region) enterNamespace() error { return unix.Setns(int(r.namespace.Fd()), unix.CLONE_NEWNET) }

// runInside runs work on a thread in the region. The sockets and processes that it creates stay there.
func (r *region) runInside(work func() error) error {
	return runOnNewThread(func() error {
		if err := r.enterNamespace(); err != nil {
			return err
		}
		return work()
	})
}

// runCommand returns the standard output of a program that runs in the region.
func (r *region) runCommand(name string, arguments ...string) (output []byte, err error) {
	err = r.runInside(func() (err error) {
		output, err = exec.Command(name, arguments...).Output()
		return err
	})
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%s in region %s: %w: %s", arguments[0], r.name, err, exit.Stderr)
	}
	return output, err
}

func (r *region) delayPackets(links []chan delayedPacket, roundTrips []time.Duration) {
	defer func() {
		for _, link := range links {
			close(link)
		}
	}()
	for packet := make([]byte, *tunnelMTU); ; {
		size, err := r.tunnel.Read(packet)
		if err != nil {
			return
		}
		if index := int(packet[destinationRegionOffset]); packet[0]>>4 == 4 && index < len(links) {
			select {
			case links[index] <- delayedPacket{bytes.Clone(packet[:size]), time.Now().Add(roundTrips[index] / 2)}:
			default:
			}
		}
	}
}

func (r *region) deliverPackets(source *region, link <-chan delayedPacket) {
	for packet := range link {
		time.Sleep(time.Until(packet.dueTime))
		if !r.isCutOff.Load() && !source.isCutOff.Load() {
			_, _ = r.tunnel.Write(packet.data) // An error loses the packet.
		}
	}
}
