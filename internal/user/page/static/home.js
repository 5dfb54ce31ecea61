// @ts-check
// The list of a user's desktops.

import { ask, Failure } from './client.js'
import { field, find, say, showView, sleep } from './dom.js'
import { book, plans, restart, stayAwake } from './orders.js'
import { isRemembered, remember } from './vault.js'
import { condition, explain, keptOut, lastRestart, wakefulness } from './words.js'

const lookEvery = 3

/** @param {import('./protocol').Own} own @param {AbortSignal} left */
export function showHome(own, left) {
  showView('home')
  say('#user', own.desktops[0].user)
  say('#home-trouble', own.unreachableSites ? `There was no answer from ${own.unreachableSites.join(', ')}. If a desktop is missing here, reload this page later.` : '')
  const box = field('#remember-later')
  box.checked = isRemembered()
  box.onchange = () => remember(box.checked)
  find('#desktops').replaceChildren(...own.desktops.map(({ name }) => {
    const card = /** @type {HTMLElement} */ (find('li', /** @type {HTMLTemplateElement} */ (find('#desktop')).content).cloneNode(true))
    say('h2', name, card)
    say('.status', 'Looking for it…', card)
    find('a', card).setAttribute('href', `#/${encodeURIComponent(name)}`)
    keepCurrent(card, name, own.sites, left)
    return card
  }))
}

/** @param {HTMLElement} card @param {string} name @param {string[]} sites @param {AbortSignal} left */
async function keepCurrent(card, name, sites, left) {
  /** @param {import('./words').Condition} condition */
  const tell = ({ tone, title, text, startable, closed }) => {
    say('.status', title, card).dataset.tone = tone
    say('.detail', text, card)
    say('a', startable ? 'Start and open' : 'Open', card)
    find('.restart', card).hidden = tone === 'off'
    find('.row', card).hidden = Boolean(closed)
  }
  let looks = 0, shown = 0
  /** @param {number} look @returns {boolean} whether a later one has been answered, as can happen around an order */
  const overtaken = look => look < (shown = Math.max(shown, look))
  const look = () => lookFor(++looks)
  /** @param {number} own @returns {Promise<void>} */
  const lookFor = own => ask('GetDesktop', { name }).then(({ desktop }) => {
    if (overtaken(own)) return
    tell(condition(desktop))
    say('.restarted', lastRestart(desktop), card)
    say('.plan', plans(desktop.bookings ?? []), card)
    say('.wakefulness', wakefulness(desktop), card)
    const awake = say('.awake', desktop.awakeUntil ? 'Let it sleep' : 'Stay awake tonight', card)
    awake.hidden = !desktop.sleepAfter || desktop.state.endsWith('STOPPED')
    awake.onclick = () => stayAwake(name, !desktop.awakeUntil).then(look, error => say('#home-trouble', explain(Failure.of(error))))
    find('.book', card).onclick = () => book(desktop, sites).then(look)
  }, error => {
    if (overtaken(own)) return
    const failure = Failure.of(error)
    if (failure.code === 'kept_out') tell(keptOut)
    else if (failure.shutOut) tell({ tone: 'off', title: 'Your sign-in no longer opens it', text: 'Reload this page to see what you have.', closed: true })
    else tell({ tone: 'warn', title: 'Out of reach', text: 'Either your network or its site is down. This page keeps trying.' })
  })
  find('.restart', card).onclick = () => restart(name).then(look)
  for (; !left.aborted; await sleep(lookEvery)) {
    if (!document.hidden) await look()
  }
}
