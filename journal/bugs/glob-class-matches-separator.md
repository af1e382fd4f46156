# A class in a glob matched the separator

- **Found by** the tester of runs, a model.
- **Symptom:** `--exclude 'fastq[!_]*'` omitted every file in `fastq/`. `{a*,b}{,.gz}` did not match `a`.
- **Cause:** The library matched the whole path, and its classes accept `/`. It also misses matches after a `*` in braces.
- **Fix:** The client expands the braces, and gives the library one path element at a time.
- **Cost:** A glob may have at most 10,000 alternatives.
- **Test:** `TestGlobs`.
