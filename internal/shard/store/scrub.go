package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const (
	// defaultNodeScrubRate, in bytes per second, is divided among the chain's shards, so no node exceeds it.
	defaultNodeScrubRate = 16 << 20
	defaultScrubInterval = time.Hour
)

// scrubber verifies all of a store's files in the background, so that damage is repaired while the other
// replicas are still intact. At most one of its timers or jobs exists at a time, and owns its fields. See
// journal/scrubbing.md.
type scrubber struct {
	store       *Store
	cancelTimer func()

	// listed is the manifest at the start of the pass, and remaining its files that are not yet verified.
	listed    manifest
	remaining []File
	// verifyNext belongs to remaining[0], or is nil before that file's first step.
	verifyNext fileVerifier
	// stepBytes is the amount that the last step read.
	stepBytes int
}

// scheduleStep waits for the rate limit or, between passes, for a random time around Tuning.ScrubInterval.
func (s *scrubber) scheduleStep() {
	options, jobs := &s.store.options, s.store.jobs
	if jobs.isStopped() {
		return
	}
	// A short read counts as a whole step, which also limits the reads per second.
	delay := time.Duration(max(s.stepBytes, verificationStepBytes)) * time.Second / time.Duration(options.Tuning.ScrubBytesPerSecond)
	if len(s.remaining) == 0 {
		delay = time.Duration(s.store.drawThreshold(int(options.Tuning.ScrubInterval)))
	}
	s.cancelTimer = options.Loop.AfterFunc(delay, func() {
		if !jobs.isStopped() {
			jobs.run(s.runStep, s.scheduleStep)
		}
	})
}

// runStep returns only damage. Any other error, such as a lack of file descriptors, must not stop the process.
func (s *scrubber) runStep() (err error) {
	s.stepBytes = 0
	if len(s.remaining) == 0 {
		err = s.startPass()
	} else {
		err = s.verifyNextRange()
	}
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("scrub %s: %w", s.store.options.Directory, err)
	}
	if err != nil {
		s.store.options.Logger.Warn("skipped a file until the next scrub", "error", err)
	}
	return nil
}

// startPass starts at a random file, so that a process whose restarts interrupt every pass still covers all.
func (s *scrubber) startPass() error {
	catalog := s.store.catalog
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	files := s.store.listWrittenFiles()
	first := s.store.options.Loop.Random() % uint64(len(files))
	s.listed, s.remaining = catalog.current, slices.Concat(files[first:], files[:first])
	_, err := readManifest(catalog.fs, catalog.directory)
	return err
}

func (s *scrubber) verifyNextRange() (err error) {
	catalog, file, isDone := s.store.catalog, s.remaining[0], false
	if s.verifyNext == nil {
		read := disk.NewDirectReader(catalog.fs, catalog.getPath(file.Name))
		s.verifyNext, err = newFileVerifier(func(offset int64, size int) ([]byte, error) {
			s.stepBytes += size
			return read(offset, size)
		}, &s.listed, file)
	}
	if err == nil {
		isDone, err = s.verifyNext(verificationStepBytes)
	}
	if isDone || err != nil {
		s.remaining, s.verifyNext = s.remaining[1:], nil
	}
	// A pass pins no file, because it may take days. A merge, a snapshot or the deleter may have removed this one.
	if err != nil && !new(catalog.getManifest()).getNameSet()[file.Name] {
		return nil
	}
	return err
}
