/*
 * A desktop that sleeps (Z1 to Z4 of docs/dev/ownership.md). sleep_test.go lists the searches.
 *
 * Flags
 *   RESTORE  1 lets the ledger and the saves go back once, unnoticed, while the disk stays; with 2 the site notices (N13)
 *   BREAK    removes one rule; sleep_test.go names each
 *
 * Abstractions
 *   Memory    A number that rises whenever the desktop runs. The disk is one that rises with each write.
 *   Host      There is one at a time, which cutover.pml shows. Its words reach the ledger at any later time.
 *   Copies    One of the two may be lost, and is made again from the other.
 */
#ifndef RESTORE
#define RESTORE 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

#define MOST 4

/* The ledger. */
byte epoch = 1, doze, dozes;
byte saved, savedDisk;      /* zero if there is no save */
bit asleep, waking;

/* The host's process. */
byte memory = 1; /* zero if there is none */
bit paused;
byte word, wordMemory, wordDisk; /* a Saved that is on its way, by its doze */

byte disk = 1, copies;
byte latest = 1;                 /* the last memory to have run */
byte diskOf[MOST + 2];           /* the disk that each memory last knew */
byte backup, backupDisk;
bit restored, lost;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action }
#define MORE                (epoch < 2 * MOST)
#define RENEW               epoch++; doze = 0; memory = 0; paused = 0
#define VOID                saved = 0; savedDisk = 0; copies = 0; asleep = 0; waking = 0
#define RESTS               ((doze && BREAK != 1) || (waking && BREAK != 2))
#define RUNS                (memory && !paused && latest < MOST)
#define RUN                 CLAIM(1, memory == latest || restored); CLAIM(2, diskOf[memory] == disk); latest++; memory = latest

active proctype world() {
  diskOf[1] = 1;
end:
  do
  STEP(RUNS, RUN; diskOf[memory] = disk)
  STEP(RUNS, RUN; disk++; diskOf[memory] = disk)
  STEP(memory && paused && !RESTS, paused = 0)
  STEP(!memory && !saved && latest < MOST, latest++; memory = latest; diskOf[memory] = disk)

  STEP(memory && !doze && !saved && dozes < 2, dozes++; doze = dozes)
  STEP(doze && memory && !paused, paused = 1)
  STEP(doze && memory && paused && !word && !saved, word = doze; wordMemory = memory; wordDisk = disk)
  STEP(word && doze && !saved && (word == doze || BREAK == 3), saved = wordMemory; savedDisk = wordDisk; copies = 1; word = 0)
  STEP(word && word != doze, word = 0)
  STEP(copies == 1, copies = 2; lost = 0)
  STEP(doze && saved && (copies == 2 || BREAK == 4) && MORE, RENEW; asleep = 1)
  STEP(doze, doze = 0; VOID)

  STEP(copies && !doze && !lost, lost = 1; copies--; CLAIM(3, copies > 0))
  STEP(asleep && MORE, RENEW; asleep = 0; waking = 1)
  STEP(waking && !memory && (savedDisk == disk || BREAK == 5), memory = saved; paused = 1)
  STEP(waking && !memory && savedDisk != disk && MORE, RENEW; VOID)
  STEP(waking && memory, VOID)

  /* The host is lost. A stop voids a save, and only then may the disk be written from outside. */
  STEP(MORE && doze, RENEW; VOID)
  STEP(MORE && !doze, RENEW)
  STEP(MORE && disk < MOST, RENEW; VOID; disk++)

  STEP(RESTORE && asleep && !backup, backup = saved; backupDisk = savedDisk)
  STEP(RESTORE == 2 && backup && MORE, RENEW; VOID; if :: BREAK == 6 -> saved = backup; savedDisk = backupDisk; copies = 2; asleep = 1 :: else fi)
  STEP(RESTORE == 1 && backup && !restored && MORE, RENEW; VOID; restored = 1; saved = backup; savedDisk = backupDisk; copies = 2; asleep = 1)
  od
}
