// @ts-check
// One desktop in use: its screen, where it is, and why it is silent.

import { ask, Failure } from './client.js'
import { find, say, showView, sleep } from './dom.js'
import { book, plans, restart, stayAwake } from './orders.js'
import * as screen from './screen.js'
import * as trail from './trail.js'
import { condition, ending, explain, keptOut, outOfReach, wakefulness, waking } from './words.js'

/** @typedef {import('./words').Condition} Condition */

/** @type {Condition} */
const connecting = { tone: 'busy', title: 'Connecting…', text: 'Looking for the site that is nearest to you.' }

const typingLost = 'Your desktop has been out of reach for over five minutes, so what you typed meanwhile has not arrived.'

const explainAfter = 3

let newsTimer = 0

/** @param {string} text */
function announce(text) {
  say('#news', text)
  clearTimeout(newsTimer)
  newsTimer = setTimeout(() => say('#news', ''), 3000 + 50 * text.length)
}

/** @param {Condition['tone']} tone @param {string} text */
function status(tone, text) {
  say('#status', text).dataset.tone = tone
}

/**
 * Covers the screen with a reason, or with none uncovers it.
 * @param {Condition} [reason]
 */
function notice(reason) {
  find('#notice').hidden = !reason
  if (!reason) return
  say('#notice-title', reason.title)
  say('#notice-text', reason.text)
  find('#start').hidden = !reason.startable
  status(reason.tone, reason.title)
}

/** @type {Record<string, Condition | undefined>} by a failure's code */
const obstacles = {
  kept_out: keptOut,
  unimplemented: { tone: 'off', title: 'This desktop has no screen', text: 'It is a service. Your help desk can tell you how to reach it.' },
  resource_exhausted: { tone: 'warn', title: 'It is open in too many places', text: 'Close it in another tab or on another device. This page keeps trying.' },
}

/**
 * @param {string} name @param {string[]} sites @param {AbortSignal} left
 * @returns {(action: string) => void} which does what a button names
 */
export function showVisit(name, sites, left) {
  showView('visit', name)
  say('#name', name)
  say('#watched', '')
  left.addEventListener('abort', screen.detach)
  find('#menu').addEventListener('toggle', () => find('#menu').matches(':popover-open') || screen.focus(), { signal: left })
  notice(connecting)
  keepVisiting(name, left)
  find('#stay-awake').hidden = true
  ask('GetDesktop', { name }).then(({ desktop }) => { if (!left.aborted) find('#stay-awake').hidden = !desktop.sleepAfter }, () => {}) // the visit tells of a failure
  /** @type {Record<string, () => Promise<unknown>>} */
  const actions = {
    clipboard: screen.showClipboard,
    fullScreen: screen.toggleFullScreen,
    attention: async () => screen.sendAttention(),
    restart: () => restart(name),
    stayAwake: async () => announce(wakefulness(await stayAwake(name, true))),
    async start() {
      announce('Starting…')
      await ask('StartDesktop', { name })
    },
    async book() {
      const made = await book((await ask('GetDesktop', { name })).desktop, sites)
      if (made) announce(`Saved. ${plans([made])}.`)
    },
  }
  return action => {
    screen.focus() // since an action may wait for the network
    actions[action]().catch(error => announce(explain(Failure.of(error)))).then(screen.focus)
  }
}

/** @param {string} desktop @param {AbortSignal} left */
async function keepVisiting(desktop, left) {
  for (; ; await sleep(2)) {
    const { port1: own, port2: port } = new MessageChannel(), dead = await trail.dead(desktop)
    if (left.aborted) return
    const ended = ask('visit', { desktop, port, dead }, port), hear = listener(desktop, ended, left)
    own.onmessage = ({ data }) => data && !left.aborted && hear(data)
    left.onabort = () => own.postMessage(null)
    const failure = await ended.catch(Failure.of)
    if (!failure || left.aborted) return
    own.close()
    if (failure.shutOut) return location.replace('/') // which shows what the user still has, or why nothing
    notice(obstacles[failure.code] ?? { tone: 'warn', title: 'Your desktop cannot be reached', text: `This page keeps trying. If your network is fine, tell your help desk: “${failure.message}”.` })
    if (failure.code === 'unimplemented') return
  }
}

/** @param {string} name @returns {Promise<Condition | undefined>} what the cluster gives as the reason for a desktop's silence */
const diagnose = name => ask('GetDesktop', { name }).then(
  ({ desktop }) => condition(desktop).asleep ? waking(desktop.site) : [condition(desktop)].find(({ runs }) => !runs),
  error => Failure.of(error).code === 'kept_out' ? keptOut : undefined)

/** @param {string} name @param {Promise<unknown>} ended @param {AbortSignal} left */
function listener(name, ended, left) {
  let site = '', heading = '', distance = '', shown = false, late = false, forgotten = false, over = false
  /** @type {object | undefined} the latest word of it */
  let silence

  // Until it has found the desktop, the client tells of nothing.
  Promise.allSettled([ended]).then(() => { over = true })
  const searching = () => !site && !over && !left.aborted
  sleep(explainAfter).then(async () => {
    for (; searching(); await sleep(explainAfter)) {
      const reason = await diagnose(name)
      if (searching()) notice(reason ?? connecting)
    }
  })

  /** @param {import('./protocol').Happening} event */
  return async event => {
    switch (event.kind) {
      case 'screen':
        await screen.attach(event.port, announce)
        if (forgotten) announce(typingLost)
        forgotten = false
        shown = true
        break
      case 'session':
        return trail.note(name, event.text, ended)
      case 'watched':
        return say('#watched', event.text && `Your help desk (${event.text}) is connected to this desktop, and can see its screen.`)
      case 'routed':
        find('#status').title = `Connected through ${event.gateway}`
        break
      case 'located':
        if (site) announce(`Your desktop has moved to ${event.site}.`)
        site = event.site
        heading = distance = ''
        break
      case 'measured':
        distance = ` · ${Math.max(event.ms, 1)} ms away`
        break
      case 'requested':
        heading = event.site === site ? '' : event.site
        break
      case 'refused':
        if (heading) announce(`Your desktop cannot move to ${event.site} just now. It goes on working from ${site}.`)
        heading = ''
        break
      case 'rebooted':
        announce('Your desktop has restarted.')
        break
      case 'forgotten':
        forgotten = true
        return notice({ ...outOfReach(), text: `${typingLost} This page keeps trying.` })
      case 'expiring':
        return say('#ending', ending(event.expires))
      case 'answering':
        silence = undefined
        break
      case 'lull':
        late = event.late
        break
      case 'silent': {
        silence = event
        let known = diagnose(name)
        const current = () => silence === event && !over && !left.aborted
        const reason = await Promise.race([known, sleep(1)]) // which spares a guess that would stand for a moment
        if (current()) notice(reason ?? outOfReach())
        while (current()) { // since a question can fail, and the client tells of each reason only once
          const later = await known
          if (later && current()) notice(later)
          await sleep(explainAfter)
          if (current() && !document.hidden) known = diagnose(name)
        }
        return
      }
    }
    if (silence || !shown || left.aborted) return
    notice()
    if (late) status('warn', outOfReach().title)
    else if (heading) status('busy', `Following you from ${site} to ${heading}…`)
    else status('good', `At ${site}${distance}`)
  }
}
