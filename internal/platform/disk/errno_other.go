//go:build !linux

package disk

import "syscall"

var metadataErrors = []error{syscall.EBADMSG}
