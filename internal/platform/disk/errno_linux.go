package disk

import "syscall"

// metadataErrors are the codes with which ext4 and XFS report a wrong checksum and a damaged structure.
var metadataErrors = []error{syscall.EBADMSG, syscall.EUCLEAN}
