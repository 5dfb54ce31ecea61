// @ts-check
// A user's orders: to restart a desktop, to keep it awake, and where they will be.

import { ask } from './client.js'
import { confirmed, field, say } from './dom.js'

/** @typedef {import('./protocol').Desktop} Desktop */
/** @typedef {import('./protocol').Booking} Booking */

const daysAhead = 14

// No site has such a name.
const asUsual = '', atHome = '/home'

/**
 * Sends an order only once the cluster has answered, and the dialog is still open. One that waited for the network could not be cancelled.
 * @param {string} dialog @param {string} name @param {(seen: string) => Promise<unknown>} order takes the desktop's revision
 */
const confirmedOrder = (dialog, name, order) => confirmed(dialog, async commit => {
  const { revision } = await ask('GetDesktop', { name })
  commit()
  return order(revision)
})

/** @param {string} name */
export function restart(name) {
  say('#restart-title', `Restart ${name}?`)
  return confirmedOrder('#restart-dialog', name, seen => ask('RestartDesktop', { name, seen }))
}

/** As for 'driftdesk desktop stay-awake'. */
const aNight = `${16 * 3600}s`

/** @param {string} name @param {boolean} wanted */
export const stayAwake = async (name, wanted) => (await ask('StayAwake', { name, length: wanted ? aNight : '0s' })).desktop

/** @returns {Map<string, string>} the names of today and the days to come, by their dates in the user's time zone */
function days() {
  return new Map(Array.from({ length: daysAhead + 1 }, (_, ahead) => {
    const now = new Date(), day = new Date(Date.UTC(now.getFullYear(), now.getMonth(), now.getDate() + ahead))
    const name = day.toLocaleDateString('en', { weekday: 'long', day: 'numeric', month: 'long', timeZone: 'UTC' })
    return [day.toISOString().slice(0, 10), ['Today', 'Tomorrow'][ahead] ?? name]
  }))
}

/** @param {Booking[]} bookings */
export const plans = bookings => bookings.map(({ date, site, home, cancel }) =>
  `${days().get(date) ?? date}: ${cancel ? 'as usual' : home || !site ? 'at home' : `at ${site}`}`).join(' · ')

/** @param {Desktop} desktop @param {string[]} sites @returns {Promise<Booking | undefined>} the one that was made */
export async function book({ name, homeSite, workSite, bookings = [] }, sites) {
  const day = field('#day'), place = field('#place')
  day.replaceChildren(...Array.from(days(), ([date, text], ahead) => new Option(text, date, false, ahead === 1)))
  place.replaceChildren(
    new Option('As usual', asUsual),
    ...homeSite ? [new Option(`At home, near ${homeSite}`, atHome)] : [],
    ...sites.map(site => new Option(site === workSite ? `${site} (your office)` : site, site)))
  const showBooked = () => {
    const booked = bookings.find(({ date }) => date === day.value)
    place.value = booked?.home ? atHome : booked?.site ?? asUsual
  }
  day.onchange = showBooked
  place.onchange = () => { day.onchange = null } // or another day would undo the choice
  showBooked()
  const chosen = () => ({ date: day.value, ...place.value === asUsual ? { cancel: true } : place.value === atHome ? { home: true } : { site: place.value } })
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions()
  return await confirmedOrder('#book-dialog', name, seen => ask('Book', { name, seen, timeZone, bookings: [chosen()] })) ? chosen() : undefined
}
