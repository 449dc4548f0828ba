// Package datadir gives one process exclusive use of a data directory that belongs to it.
//
// It refuses a directory that is in use, has an unknown format, or belongs to another chain, cluster or process. A new
// directory counts as empty if each entry is lost+found or starts with one of ".~@#$". Foreign entries are never deleted:
// if a repair or a move removes a subdirectory that has some, they stay in NAME.foreign-N. Once the directory of a running
// process is deleted, emptied, moved or replaced, no further write succeeds (guarded_fs.go).
package datadir
