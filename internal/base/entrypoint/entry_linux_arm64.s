//go:build !cgo

#include "textflag.h"

#define SYS_fcntl 25
#define SYS_openat 56
#define F_GETFD 1
#define AT_FDCWD -100

DATA rootPath<>(SB)/2, $"/\x00"
GLOBL rootPath<>(SB), RODATA|NOPTR, $2

TEXT ·enterProgram(SB), NOSPLIT|NOFRAME, $0-0
	MOVD $0, R9 // The descriptor.

check:
	MOVD R9, R0
	MOVD $F_GETFD, R1
	MOVD $SYS_fcntl, R8
	SVC
	CMP  $0, R0
	BGE  next
	MOVD $AT_FDCWD, R0
	MOVD $rootPath<>(SB), R1
	MOVD $0, R2              // O_RDONLY
	MOVD $SYS_openat, R8
	SVC

next:
	ADD $1, R9
	CMP $1, R9
	BLE check
	JMP _rt0_arm64_linux(SB)
