//go:build !cgo

#include "textflag.h"

#define SYS_fcntl 72
#define SYS_openat 257
#define F_GETFD 1
#define AT_FDCWD -100

DATA rootPath<>(SB)/2, $"/\x00"
GLOBL rootPath<>(SB), RODATA|NOPTR, $2

TEXT ·enterProgram(SB), NOSPLIT|NOFRAME, $0-0
	XORQ BX, BX // The descriptor.

check:
	MOVQ  BX, DI
	MOVQ  $F_GETFD, SI
	MOVQ  $SYS_fcntl, AX
	SYSCALL
	TESTQ AX, AX
	JGE   next
	MOVQ  $AT_FDCWD, DI
	LEAQ  rootPath<>(SB), SI
	XORQ  DX, DX             // O_RDONLY
	MOVQ  $SYS_openat, AX
	SYSCALL

next:
	INCQ BX
	CMPQ BX, $1
	JLE  check
	JMP  _rt0_amd64_linux(SB)
