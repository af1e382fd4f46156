package entrypoint

/*
#include <fcntl.h>

// open returns the lowest free descriptor. If it fails, the Go runtime opens /dev/null.
__attribute__((constructor)) static void occupy_closed_streams(void) {
	for (int descriptor = 0; descriptor <= 1; descriptor++) {
		if (fcntl(descriptor, F_GETFD) < 0) {
			open("/", O_RDONLY);
		}
	}
}
*/
import "C"
