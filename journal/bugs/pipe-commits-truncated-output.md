# A piped put committed a killed producer's partial output

- **Found by** the tester of known issues, a model. The manual admitted it.
- **Symptom:** `producer | cpstore put - KEY` exited with 0 after the producer was killed, and 4 MiB replaced a complete version of 8 MiB.
- **Cause:** `put` took every end of its input for success. A pipe ends in the same way whether its writer finished or died.
- **Fix:** `put` refuses a pipe, a FIFO or a socket, as standard input or by name, unless it has `--size` or the new `--trust-eof`.
  `--exec` checks the producer's exit status. Regular files, terminals, devices and the Go package are unchanged.
- **Cost:** a script that pipes into `put` needs one of the three flags. The project's own tests and tools got `--trust-eof`.
- **Test:** `TestStreams/a_pipe,_a_FIFO_or_a_socket_of_unknown_length_is_refused` in `test/process`.
