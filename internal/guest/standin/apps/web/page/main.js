// @ts-check
import { showAside } from './aside.js'
import { Notes } from './notes.js'
import { chartSpan, drawGaps, drawScene } from './scene.js'
import { Undo } from './undo.js'

/** A gap between frames counts as a freeze if the site changes in it, or if it lasts this many ms. */
const noticeable = 200

/** What the tab has is in its session storage after this many ms. */
const keepWithin = 200

const choices = {
  apart: 'The desktop has other notes, shown below. The text above is not saved until you choose.',
  wentBack: 'The desktop has gone back to older notes, as after a recovery, and they may have been edited since. They are shown below. This tab may have the last copy of the text above.',
  unsaved: 'The desktop cannot save notes, and lost them when it rebooted. What it has now is shown below. This tab may have the last copy of the text above.',
  newer: 'The desktop has gone back to older notes, shown below, as after a recovery. The text above is newer, and this tab may have its last copy.',
}

const troubles = {
  silent: 'The desktop does not answer: it is stopped or out of reach. The command that serves this page says which.',
  refused: 'The connection has ended. The last line of the command that served this page says why.',
}

/** @param {string} id */
const element = id => /** @type {HTMLElement} */ (document.getElementById(id))
/** @param {string} id */
const pen = id => /** @type {CanvasRenderingContext2D} */ (/** @type {HTMLCanvasElement} */ (element(id)).getContext('2d'))
/** @param {number} ms */
const duration = ms => ms < 1 ? '< 1 ms' : ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(1)} s`

/** A browser that blocks all cookies has none. */
function storage() {
  try {
    return sessionStorage
  } catch {
    return undefined
  }
}

const area = /** @type {HTMLTextAreaElement} */ (element('notes'))
const socket = new Worker('socket.js', { type: 'module' })
/** @param {import('./protocol').Order} what */
const order = what => socket.postMessage(what)
const notes = new Notes(area, order, [JSON.parse(storage()?.getItem('notes') ?? 'null') ?? []].flat())
const undo = new Undo(area)
notes.onreplace = () => undo.forget()
/** @type {{frame: import('./protocol').Frame, at: number} | undefined} */
let latest
/** @type {import('./scene.js').Gap[]} */
let gaps = []
let drawing = 0
let keeping = 0
/** Why there are no frames, if there have been none for a while. */
let outage = ''
/** What the command that served the page said as it ended, until the address answers again. */
let lastWords = ''
/** @type {import('./protocol').Aside[]} Those that are shown. */
let asides = []

/** @param {MessageEvent<import('./protocol').Arrival[]>} event */
socket.onmessage = ({ data: arrivals }) => {
  order('more')
  for (const { at, message, trouble, why } of arrivals) {
    if (message) notes.hear(message)
    if (message?.frame && notes.connected) showFrame(message.frame, at)
    lastWords = why || (trouble === 'refused' ? lastWords : '')
    if (trouble && trouble !== 'closed') outage = lastWords || troubles[trouble]
    if (trouble && trouble !== 'silent') {
      notes.disconnected()
      order('reconnect')
    }
  }
  showStatus()
}

/**
 * Leaves an unchanged text alone, so that a screen reader does not say it again.
 * @param {string} id
 * @param {string} text
 */
function show(id, text) {
  if (element(id).textContent !== text) element(id).textContent = text
}

function showStatus() {
  const { owner, stranger, conflict, unsaved, wentBack, newer } = notes
  const trouble = stranger === undefined ? outage
    : `This address now leads to another desktop, ${stranger}, which gets nothing from this tab. Reload the page to open it.`
  element('trouble').hidden = !trouble
  show('trouble', trouble + (trouble && unsaved ? ' What you typed is kept in this tab.' : ''))
  show('desktop', owner?.name ?? '')
  show('presence', trouble ? 'Last seen at' : 'Running at')
  element('site').classList.toggle('old', Boolean(trouble))
  if (trouble) show('round-trip', '–')
  element('conflict').hidden = conflict === undefined
  show('choice', wentBack && latest?.frame.problem ? choices.unsaved : newer ? choices.newer : wentBack ? choices.wentBack : choices.apart)
  show('theirs', conflict ?? '')
  if (owner || trouble) showAsides() // or the tab has yet to find which of its texts is this desktop's
  const [state, text] = trouble ? ['bad', unsaved ? 'Not saved: no connection' : 'No connection'] : notes.status
  element('status').dataset.state = state
  show('status', text)
  if (!keeping) keeping = setTimeout(keep, keepWithin)
}

function showAsides() {
  const now = notes.asides
  if (now.length === asides.length && now.every(({ text, desktop }, i) => text === asides[i].text && desktop === asides[i].desktop)) return
  asides = now
  element('asides').replaceChildren(...now.map(aside => showAside(aside, edit(() => notes.swap(aside.text)), edit(() => notes.forget(aside)))))
}

/** It does not wait for the page to be left, since a tab that is duplicated or discarded is never told. */
function keep() {
  keeping = 0
  storage()?.setItem('notes', JSON.stringify(notes.keepsake))
}

/**
 * @param {import('./protocol').Frame} frame
 * @param {number} at
 */
function showFrame(frame, at) {
  if (latest) {
    const length = at - latest.at
    const freeze = frame.site !== latest.frame.site || length >= noticeable
    gaps = [...gaps.filter(gap => gap.at > at - chartSpan), { at, length, freeze }]
    if (freeze) show('freeze', duration(length))
    if (frame.boot !== latest.frame.boot) {
      show('notice-text', `The desktop rebooted at ${new Date().toLocaleTimeString()} and lost its memory. ` +
        (frame.problem ? `Its notes were lost with that, because ${frame.problem}.`
          : notes.wentBack ? 'Its disk lacked notes that had been saved.' : 'Saved notes were read back from its disk.'))
      element('notice').hidden = false
    }
  }
  latest = { frame, at }
  outage = ''
  show('site', frame.site)
  show('round-trip', frame.roundTripMs > 0 ? duration(frame.roundTripMs) : '–')
  cancelAnimationFrame(drawing)
  drawing = requestAnimationFrame(() => {
    drawScene(pen('scene'), frame)
    drawGaps(pen('gaps'), gaps, at)
  })
}

/** @param {() => void} change */
const edit = change => () => {
  change()
  area.focus()
  showStatus()
}

area.addEventListener('compositionstart', edit(() => notes.compose()))
area.addEventListener('compositionend', () => { // also when the area loses the focus, which it must not take back
  undo.typed('insertText')
  notes.typed()
  showStatus()
})
area.addEventListener('input', event => {
  const input = event instanceof InputEvent ? event : undefined
  if (input?.isComposing) return
  undo.typed(input?.inputType ?? '')
  edit(() => notes.typed())()
})
area.addEventListener('keydown', event => { // the browser tells of no undo or redo that its own history lacks
  const key = (event.ctrlKey || event.metaKey) && !event.altKey && !event.isComposing && event.key.toLowerCase()
  if (key !== 'z' && (key !== 'y' || event.metaKey)) return
  event.preventDefault()
  undo.step(key === 'y' || event.shiftKey)
  edit(() => notes.typed())()
})
element('keep-ours').onclick = edit(() => notes.keepOurs())
element('take-theirs').onclick = edit(() => notes.takeTheirs())
element('dismiss').onclick = () => { element('notice').hidden = true }
// A desktop that does not answer may have been lost or deleted, and then the tab has the last copy. A reload keeps that, but closing the tab does not.
window.onbeforeunload = event => { if (notes.unsent || notes.asides.length > 0 || !element('trouble').hidden && area.value) event.preventDefault() }
window.onpagehide = keep
