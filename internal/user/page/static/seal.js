// @ts-check
// The secret under which all tabs store their tokens. Each sign-out replaces it.
// It is in IndexedDB, which says when a change is on disk. localStorage is written many seconds later, so a power cut can undo a change there.

/** Every release's page changes this item to sign out. */
const signOutItem = 'signed out', store = 'seal'

/** @typedef {{key: Uint8Array, after: string, first: boolean}} Seal it is good while `after` is the last sign-out */

export const lastSignOut = () => localStorage.getItem(signOutItem) ?? ''
export const noteSignOut = () => localStorage.setItem(signOutItem, String(Math.random()))

/** @returns {Promise<Seal>} one made since the last sign-out, once it has replaced any older one on disk */
export const currentSeal = () => new Promise((resolve, reject) => {
  const opening = indexedDB.open('vault')
  opening.onupgradeneeded = () => opening.result.createObjectStore(store)
  opening.onerror = () => reject(opening.error)
  opening.onsuccess = () => {
    const change = opening.result.transaction(store, 'readwrite', { durability: 'strict' }), stored = change.objectStore(store).get(0)
    change.onabort = () => reject(change.error)
    stored.onsuccess = () => {
      const after = lastSignOut(), good = stored.result?.after === after
      const seal = good ? stored.result : { key: crypto.getRandomValues(new Uint8Array(32)), after, first: !stored.result }
      if (!good) change.objectStore(store).put(seal, 0)
      change.oncomplete = () => resolve(seal)
    }
    opening.result.close() // once the transaction has ended
  }
})
