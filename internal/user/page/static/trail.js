// @ts-check
// A desktop keeps a closed tab's place for minutes, since it may only be offline, and has few. So each tab notes its session,
// and holds a lock of that name, which the browser lets go with the tab. The next visit gives up the places whose locks are free.

const kept = 32

/** @param {string} desktop */
const noted = desktop => localStorage.getItem(`sessions ${desktop}`)?.split(' ') ?? []

/** @param {string} desktop @param {string} session @param {Promise<unknown>} ended */
export function note(desktop, session, ended) {
  navigator.locks.request(session, () => {
    localStorage.setItem(`sessions ${desktop}`, [...noted(desktop), session].slice(-kept).join(' '))
    return Promise.allSettled([ended])
  })
}

/** @param {string} desktop */
export async function dead(desktop) {
  const { held = [] } = await navigator.locks.query()
  return noted(desktop).filter(session => !held.some(lock => lock.name === session))
}
