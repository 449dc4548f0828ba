package disk

import (
	"errors"
	"syscall"
	"testing"
)

func TestDamagedMetadataCountsAsAnIOError(t *testing.T) {
	for cause, expected := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EUCLEAN: true, syscall.EMFILE: false} {
		if err := WrapReadError("log", cause); errors.Is(err, ErrCorrupt) != expected || errors.Is(err, syscall.EIO) != expected || !errors.Is(err, cause) {
			t.Errorf("%q became %q, expected it to wrap its cause, and ErrCorrupt and EIO: %t", cause, err, expected)
		}
	}
}
