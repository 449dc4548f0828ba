package storage

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// unreadableMarkerFile means that damagedDirectory has the orderer's newest entries and vote, and may be intact. It is
// removed before a replacement stores either.
const unreadableMarkerFile = "unreadable"

// QuarantineUnreadable is Quarantine after a read error, which ReinstateUnreadable can undo.
func QuarantineUnreadable(fs vfs.FS, directory string) error {
	keepsEarlierCopy := hasUnrepairedCopy(fs, directory)
	if err := Quarantine(fs, directory); err != nil || keepsEarlierCopy {
		return err
	}
	return errors.Join(disk.WriteFile(fs, fs.PathJoin(directory, unreadableMarkerFile), func(io.Writer) error { return nil }), disk.SyncDirectory(fs, directory))
}

func removeUnreadableMarker(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, unreadableMarkerFile)
	if !pathExists(fs, path) {
		return nil
	}
	return errors.Join(fs.RemoveAll(path), disk.SyncDirectory(fs, directory))
}

func (c LogChange) hasEntryOrVote() bool {
	return c.Checkpoint != nil || len(c.Entries) > 0 || c.HardState.GetVote() != 0
}

// CanReinstate reports whether the log that QuarantineUnreadable has moved aside is the newest one and is readable again.
// It changes nothing, and its replacement may be open.
func CanReinstate(options Options) bool {
	fs := options.FS
	options.isReadOnly = true
	return pathExists(fs, fs.PathJoin(options.Directory, unreadableMarkerFile)) &&
		visitLog(options, fs.PathJoin(options.Directory, damagedDirectory), func(*Log, LogContent) error { return nil }) == nil
}

// ReinstateUnreadable undoes QuarantineUnreadable if that log is readable again and its replacement is still empty,
// and so has acknowledged no entry. The data must be closed.
func ReinstateUnreadable(options Options) (isReinstated bool, _ error) {
	fs := options.FS
	current, damaged := fs.PathJoin(options.Directory, currentDirectory), fs.PathJoin(options.Directory, damagedDirectory)
	if _, err := fs.Stat(fs.PathJoin(options.Directory, unreadableMarkerFile)); err != nil || !pathExists(fs, current) || !pathExists(fs, damaged) {
		return false, nil
	}
	// After any failure here, the orderer continues to recover from its peers.
	if isReady := transferHardState(options, current, damaged) == nil; !isReady {
		return false, nil
	}
	incomplete := fs.PathJoin(options.Directory, incompleteDirectory)
	if err := disk.RemoveDirectory(fs, incomplete, entryNamePattern); err != nil {
		return false, err
	}
	if err := disk.Rename(fs, current, incomplete); err != nil {
		return false, err
	}
	if err := disk.Rename(fs, damaged, current); err != nil {
		return false, err
	}
	return true, errors.Join(removeUnreadableMarker(fs, options.Directory), fs.RemoveAll(fs.PathJoin(options.Directory, repairMarkerFile)),
		disk.RemoveDirectory(fs, incomplete, entryNamePattern))
}

// transferHardState raises the term and the incarnation numbers of the log in target to those of the empty log in source, which may be fences.
func transferHardState(options Options, source, target string) error {
	return visitLog(options, source, func(_ *Log, empty LogContent) error {
		if empty.Checkpoint != nil || len(empty.Entries) > 0 || empty.HardState.GetVote() != 0 {
			return errors.New("the log has an entry or a vote")
		}
		return visitLog(options, target, func(log *Log, content LogContent) error {
			change := LogChange{IncarnationNumbers: content.IncarnationNumbers.Merge(empty.IncarnationNumbers)}
			if empty.HardState.GetTerm() > content.HardState.GetTerm() {
				change.HardState = &raftpb.HardState{Term: new(empty.HardState.GetTerm()), Commit: new(content.HardState.GetCommit())}
			}
			return log.Write([]LogChange{change})
		})
	})
}

func visitLog(options Options, directory string, visit func(*Log, LogContent) error) error {
	log, err := openLog(options, directory)
	if err != nil {
		return err
	}
	content, err := log.Load()
	if err == nil {
		err = visit(log, content)
	}
	return errors.Join(err, log.close())
}
