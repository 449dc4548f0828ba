package storage

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// WriteCheckpoint durably replaces the checkpoint file. The log's entries up to checkpoint must be durable. It may
// run during Write, so a large checkpoint delays no entry: see journal/orderer-storage.md.
func (l *Log) WriteCheckpoint(checkpoint *wire.ChainSnapshot) error {
	return l.runIfOpen(func() error {
		content, err := proto.Marshal(checkpoint)
		if err != nil {
			return err
		}
		return replaceChecksummedFile(l.fs, l.checkpointPath, content)
	})
}

// readCheckpoint returns nil if no checkpoint file exists.
func (l *Log) readCheckpoint() (*wire.ChainSnapshot, error) {
	if _, err := l.fs.Stat(l.checkpointPath); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	content, err := readChecksummedFile(l.fs, l.checkpointPath)
	if err != nil {
		return nil, err
	}
	checkpoint := &wire.ChainSnapshot{}
	if err := proto.Unmarshal(content, checkpoint); err != nil {
		return nil, disk.NewCorruptionError("decode %s: %w", l.checkpointPath, err)
	}
	return checkpoint, nil
}

// replaceChecksummedFile is atomic and durable.
func replaceChecksummedFile(fs vfs.FS, path string, content []byte) error {
	temporaryPath, checksum := path+".tmp", computeChecksum(nil, content)
	err := disk.WriteFile(fs, temporaryPath, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return errors.Join(err, binary.Write(writer, binary.LittleEndian, checksum))
	})
	if err != nil {
		return err
	}
	return disk.Rename(fs, temporaryPath, path)
}

func readChecksummedFile(fs vfs.FS, path string) ([]byte, error) {
	stored, err := disk.ReadFrom(fs, path, 0)
	if err != nil {
		return nil, err
	}
	content, err := verifyChecksum(nil, stored)
	if err != nil {
		return nil, disk.NewCorruptionError("the checksum of %s does not match", path)
	}
	return content, nil
}
