// @ts-check
// A desktop's screen in noVNC, with the clipboard and a phone's keyboard.

import RFB from '/page/novnc/core/rfb.js'
import { confirmed, field, find } from './dom.js'
import { released } from './modifiers.js'

/** As vdagent.MaxText. */
const longestClipboard = 96 << 10

const backspace = 0xff08, enter = 0xff0d, insert = 0xff63, control = 0xffe3, unicode = 0x1000000

/** A port as noVNC takes one in place of a WebSocket. */
class Channel {
  binaryType = 'arraybuffer'
  protocol = ''
  readyState = 'open'
  onopen = null
  onerror = null
  /** @type {(event: MessageEvent) => void} */
  onmessage = () => {}
  /** @type {(event: {code: number}) => void} */
  onclose = () => {}

  /** @param {MessagePort} port */
  constructor(port) {
    this.port = port
    port.onmessage = event => event.data ? this.onmessage(event) : this.close()
  }

  /** @param {Uint8Array} bytes */
  send(bytes) {
    this.port.postMessage(bytes.slice()) // or the whole of noVNC's buffer would go
  }

  close() {
    this.readyState = 'closed'
    this.port.onmessage = null
    this.port.postMessage(null)
    queueMicrotask(() => this.onclose({ code: 1000 }))
  }
}

/** A field that is out of sight. */
const keys = field('#keys')

/** @type {RFB | undefined} */
let viewer

/** The text that the desktop's clipboard last had, and that this device's did. */
let theirs = '', ours = ''

/** @param {MessagePort} port @param {(news: string) => void} tell @returns {Promise<unknown>} once it is shown */
export function attach(port, tell) {
  find('#screen').replaceChildren()
  const own = viewer = new RFB(find('#screen'), new Channel(port))
  theirs = ours = ''
  own.background = 'none'
  own.scaleViewport = own.resizeSession = true
  own.addEventListener('disconnect', () => { if (viewer === own) viewer = undefined })
  own.addEventListener('clipboard', event => {
    const text = theirs = /** @type {CustomEvent} */ (event).detail.text
    if (!text) return tell(`Only up to ${longestClipboard >> 10} KB of text can be copied out of the desktop.`)
    navigator.clipboard.writeText(text).then(() => { ours = text }, () => document.hasFocus() && tell('To take what you copied out of the desktop, open Clipboard.'))
  })
  keys.onpaste = event => {
    if (!pasting) return
    event.preventDefault()
    try {
      offer(event.clipboardData?.getData('text/plain') ?? '')
      finishPaste()
    } catch (error) {
      pasting = undefined
      focus()
      tell(/** @type {Error} */ (error).message)
    }
  }
  return new Promise(resolve => own.addEventListener('connect', resolve)).then(focus)
}

// Each new size costs the guest a change of mode, so it is asked only once the window has come to rest.
let resizing = 0
new ResizeObserver(() => {
  if (viewer) viewer.resizeSession = false
  clearTimeout(resizing)
  resizing = setTimeout(() => { if (viewer) viewer.resizeSession = true }, 300)
}).observe(find('#screen'))

export const focus = () => viewer?.focus()
export const sendAttention = () => viewer?.sendCtrlAltDel()

/**
 * Passes on this device's clipboard if that has changed. Otherwise the desktop's is the newer, and may hold more than text.
 * @param {string} text
 */
function offer(text) {
  text = text.replaceAll('\r\n', '\n')
  if (text && text !== ours) send(text)
  ours = text
}

/** @param {string} text */
function send(text) {
  if (new Blob([text]).size > longestClipboard) throw new Error(`That is too long to paste. The clipboard takes ${longestClipboard >> 10} KB of text.`)
  viewer?.clipboardPasteFrom(theirs = text)
}

export function showClipboard() {
  const box = field('#clipboard')
  box.value = theirs
  const closed = confirmed('#clipboard-dialog', async () => send(box.value))
  box.select()
  return closed
}

for (const type of /** @type {const} */ (['keydown', 'mousedown'])) {
  find('#screen').addEventListener(type, event => {
    for (const key of released(event)) document.querySelector('#screen canvas')?.dispatchEvent(new KeyboardEvent('keyup', key))
  }, { capture: true })
}

// A browser gives a page the clipboard only as it pastes into a field. So the key that pastes goes to one first, and to the desktop after the text.
/** @type {KeyboardEvent | undefined} */
let pasting

function finishPaste() {
  if (!pasting) return
  const { key, code, metaKey } = pasting
  pasting = undefined
  focus()
  if (metaKey) { // a Mac's Command
    for (const side of ['MetaLeft', 'MetaRight']) viewer?.sendKey(0, side, false)
    viewer?.sendKey(control, 'ControlLeft', true)
  }
  viewer?.sendKey(key === 'Insert' ? insert : keysym(key), code)
  if (metaKey) viewer?.sendKey(control, 'ControlLeft', false)
}

/** @param {KeyboardEvent} event that follows a paste of nothing, for which there may be no other */
function giveUpPaste(event) {
  if (!pasting) return
  event.preventDefault()
  finishPaste()
  document.activeElement?.dispatchEvent(new KeyboardEvent(event.type, event))
}
keys.onkeydown = keys.onkeyup = giveUpPaste

find('#screen').addEventListener('keydown', event => {
  const isV = /^[\x00-\x7f]$/.test(event.key) ? event.key.toLowerCase() === 'v' : event.code === 'KeyV'
  if (isV && (event.ctrlKey || event.metaKey && navigator.platform.startsWith('Mac')) && !event.altKey || event.key === 'Insert' && event.shiftKey) {
    event.stopPropagation()
    pasting = event
    keys.focus()
  }
}, { capture: true })

/** @param {string} character */
function keysym(character) {
  const point = character.codePointAt(0) ?? 0
  return character === '\n' ? enter : point < 0x100 ? point : unicode + point
}

// A phone's keyboard reports edits to a field, and not keys. The field starts with something to delete.
const padding = ' '.repeat(200)
let typed = padding

keys.addEventListener('input', event => {
  const before = [...typed], after = [...keys.value]
  let same = 0
  while (same < before.length && before[same] === after[same]) same++
  before.slice(same).forEach(() => viewer?.sendKey(backspace, 'Backspace'))
  after.slice(same).forEach(character => viewer?.sendKey(keysym(character), null))
  if (!/** @type {InputEvent} */ (event).isComposing) keys.value = padding
  typed = keys.value
})
keys.onfocus = keys.onblur = () => { if (viewer) viewer.focusOnClick = document.activeElement !== keys }

find('#show-keyboard').onpointerdown = event => event.preventDefault() // which would take the focus
find('#show-keyboard').onclick = () => {
  if (document.activeElement === keys) return focus()
  keys.value = typed = padding
  keys.focus()
}

export async function toggleFullScreen() {
  if (document.fullscreenElement) return document.exitFullscreen()
  await document.documentElement.requestFullscreen()
  await Reflect.get(navigator, 'keyboard')?.lock() // so that Ctrl+W and Alt+Tab go to the desktop
}
