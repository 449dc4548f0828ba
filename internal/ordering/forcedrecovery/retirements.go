package forcedrecovery

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// retirementsFile has a checksum and then an encoded wire.Retirements. It exists only after a forced recovery.
	retirementsFile = "retirements"
	checksumBytes   = 4
)

// loadRetirements returns an empty record if the file is missing.
func loadRetirements(filesystem vfs.FS, directory string) (*wire.Retirements, error) {
	path, record := filesystem.PathJoin(directory, retirementsFile), new(wire.Retirements)
	if _, err := filesystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return record, nil
	}
	content, err := disk.ReadFrom(filesystem, path, 0)
	if err != nil {
		return record, err
	}
	if len(content) < checksumBytes || binary.LittleEndian.Uint32(content) != disk.ComputeChecksum(0, content[checksumBytes:]) {
		return record, disk.NewCorruptionError("the checksum of %s does not match", path)
	}
	return record, proto.Unmarshal(content[checksumBytes:], record)
}

func saveRetirements(filesystem vfs.FS, directory string, record *wire.Retirements) error {
	encoded, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	path := filesystem.PathJoin(directory, retirementsFile)
	if err := disk.WriteFile(filesystem, path+".tmp", func(writer io.Writer) error {
		_, err := writer.Write(append(binary.LittleEndian.AppendUint32(nil, disk.ComputeChecksum(0, encoded)), encoded...))
		return err
	}); err != nil {
		return err
	}
	return disk.Rename(filesystem, path+".tmp", path)
}

func containsMessage[T proto.Message](messages []T, message T) bool {
	return slices.ContainsFunc(messages, func(other T) bool { return proto.Equal(other, message) })
}

// mergeRetirements modifies neither argument. Of two attempts with one term, it keeps that of record.
func mergeRetirements(record, other *wire.Retirements) *wire.Retirements {
	merged := proto.CloneOf(record)
	for _, enrollment := range other.GetEnrollments() {
		if !containsMessage(merged.GetEnrollments(), enrollment) {
			merged.Enrollments = append(merged.Enrollments, enrollment)
		}
	}
	if other.GetTerm() > record.GetTerm() {
		merged.Term, merged.Attempt = other.GetTerm(), other.GetAttempt()
	}
	merged.Generation = max(record.GetGeneration(), other.GetGeneration())
	return merged
}

// ApplyRetirements returns a list that also revokes the certificates in record. It modifies neither argument.
func ApplyRetirements(list *wire.RevocationList, record *wire.Retirements) *wire.RevocationList {
	list = proto.CloneOf(list)
	for _, enrollment := range record.GetEnrollments() {
		if enrollment.GetId() != "" {
			list.RetiredEnrollmentIds = append(list.RetiredEnrollmentIds, enrollment.GetId())
		} else {
			list.UnenrolledNames = slices.DeleteFunc(list.UnenrolledNames, func(name string) bool { return name == enrollment.GetName() })
		}
	}
	return list
}
