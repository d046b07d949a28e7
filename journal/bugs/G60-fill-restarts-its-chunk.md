# G60: a fill never finished under repeated connection resets

- **Found by** a simulator scenario, after an unrelated change had shifted its random choices.
- **Symptom:** with a reset every second and a low copy rate, the first slices of a chunk were copied for ever.
- **Cause:** a failed slice ended the attempt, and the next one began at the start of the chunk.
- **Fix:** a slice whose source is unavailable is requested from the next source, up to eight times.
- **Cost:** if that source is incomplete, the chunk needs another attempt.
- **Test:** `SlowCopyFinishesDespiteResetsAndAStalledTarget`.
