/*
 * A desktop that is deleted and restored, and whose site is then lost (R7 of docs/dev/ownership.md). lineage_test.go lists the searches.
 *
 * One desktop, two other sites that may each have its off-site copy, and its name's registrar.
 *
 * Flags
 *   BREAK  removes one rule; lineage_test.go names each
 *
 * Abstractions
 *   Epochs    Only a deletion and a restore begin one, so the desktop is deleted in the even ones.
 *   Messages  A purge or a checkpoint that has been sent may arrive at any later time, again and again, or never.
 *   Sites     Each is one record and one checkpoint. standby.pml covers their replicas, and recovery.pml the claim to the name.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define EPOCHS 5

byte epoch = 1, offsite;     /* the desktop's record */
byte answered;               /* history: the latest deletion that the operator was told outlives the site */
byte registrar;              /* the latest deletion that it knows of */

byte kept[2];                /* the epoch of each site's checkpoint; zero for none */
byte fed[2], purged[2], trashed[2];
byte sparing[2], razing[2];  /* the purges that were sent to each: one bit for each epoch */
byte left[2];                /* history: the last epoch in which the other site's copy was on record */
hidden byte known, back;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; skip }
#define MAX(a, b)           ((a) > (b) -> (a) : (b))
#define DELETED(e)          ((e) % 2 == 0)
#define TRASHED(e)          ((e) - (e) % 2)

/* The sender of the disk alone goes on while the desktop is deleted. Its greeting has the desktop's sighting. */
inline feed(s, e) { kept[s] = e; fed[s] = e; trashed[s] = MAX(trashed[s], (BREAK == 1 -> 0 : TRASHED(e))) }

inline post(s) {
  if
  :: offsite == s && BREAK != 2 -> sparing[s] = sparing[s] | (1 << TRASHED(epoch))
  :: else -> razing[s] = razing[s] | (1 << TRASHED(epoch))
  fi
}

inline purge(s, e, spares) {
  if
  :: fed[s] > e && BREAK != 3
  :: else ->
     CLAIM(7, spares || !kept[s] || kept[s] <= e && (offsite != s || left[s] >= e));
     trashed[s] = MAX(trashed[s], (BREAK == 1 -> 0 : e));
     kept[s] = (spares -> kept[s] : 0)
  fi;
  purged[s] = e; answered = MAX(answered, e)
}

/* The site is lost now. Every other has answered, and the operator takes this checkpoint. */
inline recover(s) {
  known = MAX(trashed[s], (BREAK == 4 -> 0 : trashed[1 - s]));
  known = MAX(known, (BREAK == 5 -> 0 : registrar));
  back = kept[s] < known || DELETED(kept[s]) && BREAK != 6 || BREAK == 7 && known;
  CLAIM(6, back || answered != epoch);
  CLAIM(9, !back || kept[s] <= TRASHED(epoch))
}

#define ARRIVALS(s, e) \
  STEP(e <= epoch && e >= fed[s] && e >= purged[s], feed(s, e)) \
  STEP(e > purged[s] && (sparing[s] & (1 << e)), purge(s, e, true)) \
  STEP(e > purged[s] && (razing[s] & (1 << e)), purge(s, e, false))

#define SITE(s) \
  ARRIVALS(s, 1) ARRIVALS(s, 2) ARRIVALS(s, 3) ARRIVALS(s, 4) ARRIVALS(s, 5) \
  STEP(offsite != s && fed[s] == epoch, offsite = s; left[s] = epoch) \
  STEP(TRASHED(epoch), post(s)) \
  STEP(kept[s], recover(s))

active proctype world() {
  d_step { feed(0, 1); skip }
end:
  do
  STEP(epoch < EPOCHS, epoch++)
  STEP(true, registrar = TRASHED(epoch); answered = registrar)
  SITE(0)
  SITE(1)
  od
}
