package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const hangTicks = int(HangTimeout / MonitorInterval)

func tickMonitor(monitor *Monitor, tickCount int) Health {
	for range tickCount {
		monitor.Tick()
	}
	return monitor.GetHealth()
}

func TestDiskIsHungFromTheTimeoutUntilAfterTheRecovery(t *testing.T) {
	var monitor Monitor
	hung := monitor.startOperation("sync", "old")
	monitor.Tick()
	monitor.startOperation("read", "finished").FinishOperation()
	younger := monitor.startOperation("read", "young")
	if health := tickMonitor(&monitor, hangTicks-2); health.Overdue != nil || health.Oldest != (Operation{"sync", "old", HangTimeout - MonitorInterval}) {
		t.Fatalf("health is %+v one tick before the timeout, expected the sync as the oldest operation and no hang", health)
	}
	expected := Operation{"sync", "old", HangTimeout}
	if overdue := tickMonitor(&monitor, 1).Overdue; overdue == nil || *overdue != expected {
		t.Fatalf("the overdue operation is %+v, expected %+v", overdue, expected)
	}
	hung.FinishOperation()
	younger.FinishOperation()
	if health := tickMonitor(&monitor, recoveryTicks); health.Overdue == nil || *health.Overdue != expected || health.Oldest != (Operation{}) {
		t.Fatalf("health is %+v at the end of the recovery, expected only the overdue operation %+v", health, expected)
	}
	if health := tickMonitor(&monitor, 1); health != (Health{}) {
		t.Fatalf("health is %+v after the recovery, expected the zero value", health)
	}
}

func TestSlowDiskIsNotHungAndAnOverdueOneStaysHung(t *testing.T) {
	for _, operationTicks := range []int{hangTicks - 1, hangTicks, 3 * hangTicks} {
		var monitor Monitor
		for index := range 5 {
			handle := monitor.startOperation("sync", "log")
			for tick := range operationTicks {
				isHung := tickMonitor(&monitor, 1).Overdue != nil
				if isExpected := operationTicks >= hangTicks; index > 0 && isHung != isExpected {
					t.Fatalf("isHung is %t at tick %d of an operation of %d ticks, expected %t", isHung, tick, operationTicks, isExpected)
				}
			}
			handle.FinishOperation()
			tickMonitor(&monitor, int(ProbeInterval/MonitorInterval))
		}
	}
}

func TestConcurrentOperationsDoNotHideAnUnfinishedOne(t *testing.T) {
	var monitor Monitor
	monitor.startOperation("write", "hung")
	var workers sync.WaitGroup
	for range 4 * stripeCount {
		workers.Go(func() {
			for range 100 {
				monitor.startOperation("read", "healthy").FinishOperation()
			}
		})
	}
	monitor.Tick()
	workers.Wait()
	if oldest, expected := tickMonitor(&monitor, 1).Oldest, (Operation{"write", "hung", 2 * MonitorInterval}); oldest != expected {
		t.Errorf("the oldest operation is %+v, expected %+v", oldest, expected)
	}
}

// newObservedFS returns a monitored file system, and the kinds that its monitor has seen during each call of fs.
func newObservedFS(fs vfs.FS) (_ vfs.FS, _ *Monitor, observedKinds *[]string) {
	monitor, observedKinds := new(Monitor), new([]string)
	return monitor.WrapFS(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		*observedKinds = append(*observedKinds, tickMonitor(monitor, 1).Oldest.Kind)
		return nil
	}))), monitor, observedKinds
}

func dropResult[T any](_ T, err error) error { return err }

func TestMonitorSeesEachCallOfTheFileSystem(t *testing.T) {
	fs, monitor, observedKinds := newObservedFS(vfs.Default)
	directory, buffer := t.TempDir(), make([]byte, 1)
	path, otherPath := filepath.Join(directory, "a"), filepath.Join(directory, "b")
	closeResult := func(file interface{ Close() error }, err error) error {
		if err != nil {
			return err
		}
		return file.Close()
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(
		dropResult(file.WriteAt([]byte("abc"), 0)), dropResult(file.Write(buffer)), file.Preallocate(0, 10), file.Sync(), file.SyncData(), dropResult(file.SyncTo(1)),
		dropResult(file.Read(buffer)), dropResult(file.ReadAt(buffer, 0)), dropResult(file.Stat()), file.Close(),
		closeResult(fs.Open(path)), closeResult(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), closeResult(fs.OpenDir(directory)), closeResult(fs.Lock(path)),
		fs.Link(path, otherPath), fs.Remove(path), fs.Rename(otherPath, path), closeResult(fs.ReuseForWrite(path, otherPath, vfs.WriteCategoryUnspecified)),
		fs.MkdirAll(path, 0o700), dropResult(fs.List(directory)), dropResult(fs.Stat(path)), dropResult(fs.GetDiskUsage(path)), fs.RemoveAll(path),
	)
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{"open", "write", "sync", "read", "stat", "open", "lock", "link", "removal", "rename", "open", "mkdir", "listing", "stat", "statfs", "removal"}
	if kinds := slices.Compact(*observedKinds); !slices.Equal(kinds, expected) {
		t.Errorf("the monitor saw %q, expected %q", kinds, expected)
	}
	if oldest := tickMonitor(monitor, 1).Oldest; oldest != (Operation{}) {
		t.Errorf("%+v is unfinished, expected none", oldest)
	}
}

func TestMonitorSeesAMappedRead(t *testing.T) {
	var monitor Monitor
	directory := t.TempDir()
	path := filepath.Join(directory, "table")
	if err := os.WriteFile(path, []byte("abc"), 0o600); err != nil {
		t.Fatal(err)
	}
	mapping, err := MapFile(monitor.WrapFS(vfs.Default), path, 3)
	if err != nil {
		t.Fatal(err)
	}
	defer mapping.StartRead().FinishOperation()
	if oldest, expected := tickMonitor(&monitor, 1).Oldest, (Operation{"read", directory, MonitorInterval}); oldest != expected {
		t.Errorf("the oldest operation is %+v, expected %+v", oldest, expected)
	}
}

func TestProbeWritesSyncsAndReadsWithoutADirectoryEntry(t *testing.T) {
	fs, _, observedKinds := newObservedFS(vfs.Default)
	directory := filepath.Join(t.TempDir(), "data")
	probe := NewProbe(fs, directory)
	if err := probe.Run(); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the probe of a missing directory returned %v, expected %v", err, os.ErrNotExist)
	}
	if err := errors.Join(os.Mkdir(directory, 0o700), probe.Run()); err != nil {
		t.Fatal(err)
	}
	*observedKinds = nil
	if err, expected := probe.Run(), []string{"write", "sync", "read"}; err != nil || !slices.Equal(*observedKinds, expected) {
		t.Errorf("the probe ran %q with error %v, expected %q", *observedKinds, err, expected)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the directory has %v with error %v, expected no entry", entries, err)
	}
}

func BenchmarkMonitorOperation(b *testing.B) {
	var monitor Monitor
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			monitor.startOperation("read", "log").FinishOperation()
		}
	})
}
